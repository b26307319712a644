package com.wakefield.wex.transport.disk;

import java.util.List;
import java.util.Optional;

/** A directory whose files are read and written at the pace of an {@link IoScheduler}. */
final class PacedDisk implements Disk {
    private final IoScheduler scheduler;
    private final Disk disk;

    PacedDisk(IoScheduler scheduler, Disk disk) {
        this.scheduler = scheduler;
        this.disk = disk;
    }

    @Override
    public DiskFile open(String name) {
        return new PacedFile(scheduler, disk.open(name));
    }

    @Override
    public Optional<DiskFile> openReadOnly(String name) {
        return disk.openReadOnly(name).map(file -> new PacedFile(scheduler, file));
    }

    @Override
    public Optional<Disk> findSubdirectory(String name) {
        return disk.findSubdirectory(name).map(scheduler::createPacedDisk);
    }

    @Override
    public boolean exists(String name) {
        return disk.exists(name);
    }

    @Override
    public long readFileId(String name) {
        return disk.readFileId(name);
    }

    @Override
    public List<String> listFiles() {
        return disk.listFiles();
    }

    @Override
    public void rename(String sourceName, String targetName) {
        disk.rename(sourceName, targetName);
    }

    @Override
    public void delete(String name) {
        disk.delete(name);
    }

    @Override
    public void syncDirectory() {
        disk.syncDirectory();
    }

    @Override
    public long getFreeBytes() {
        return disk.getFreeBytes();
    }

    @Override
    public void evictFromCache(String name) {
        disk.evictFromCache(name);
    }

    @Override
    public String toString() {
        return disk.toString();
    }
}
