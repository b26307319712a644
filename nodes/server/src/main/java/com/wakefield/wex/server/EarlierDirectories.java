package com.wakefield.wex.server;

import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.transport.disk.Disk;
import java.util.List;
import java.util.stream.Stream;

/** Finds the directories to which a node has moved its data of earlier trading days. */
record EarlierDirectories(Disk dataRoot, String nodeName, LostHistories lostHistories) {
    /** Holds the ITCH session of the previous day, if a publisher has had to rebuild it. */
    static final String PREVIOUS_DAY_DIRECTORY_NAME = "previous-day";

    /** Returns a publisher's directories, and those in which it may have rebuilt a session. This blocks. */
    List<Disk> listSessionDirectories() {
        return listDirectories().stream()
                .flatMap(directory -> Stream.concat(
                        Stream.of(directory), directory.findSubdirectory(PREVIOUS_DAY_DIRECTORY_NAME).stream()))
                .toList();
    }

    /** This blocks. */
    List<Disk> listDirectories() {
        Stream<Disk> fallbackRoot = dataRoot
                .findSubdirectory(nodeName)
                .flatMap(directory -> directory.findSubdirectory(DataDirectory.FALLBACK_ROOT_NAME))
                .stream();
        return Stream.concat(Stream.of(dataRoot), fallbackRoot)
                .flatMap(root -> root.listFiles().stream()
                        .filter(name -> name.matches("\\d{8}"))
                        .flatMap(day -> root.findSubdirectory(day).stream()))
                .flatMap(day -> day.findSubdirectory(nodeName).stream())
                .filter(directory -> !DataDirectory.isVoid(directory, lostHistories))
                .toList();
    }
}
