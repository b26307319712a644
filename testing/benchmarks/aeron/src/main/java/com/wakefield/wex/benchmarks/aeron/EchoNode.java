package com.wakefield.wex.benchmarks.aeron;

import io.aeron.archive.Archive;
import io.aeron.archive.client.AeronArchive;
import io.aeron.cluster.ClusteredMediaDriver;
import io.aeron.cluster.ConsensusModule;
import io.aeron.cluster.service.ClusteredServiceContainer;
import io.aeron.driver.MediaDriver;
import java.io.File;
import java.io.IOException;

/** One member's process: media driver, archive, consensus module and {@link EchoService}. */
public final class EchoNode {
    private static final String LOCAL_CHANNEL = "aeron:ipc?term-length=64k";

    private EchoNode() {}

    /** Takes the member ID, the member list, the archive's endpoint, the driver's directory and the data directory. */
    public static void main(String[] arguments) throws IOException {
        String driverDirectory = arguments[3];
        File clusterDirectory = new File(arguments[4], "cluster");
        MediaDriver.Context driver = new MediaDriver.Context().aeronDirectoryName(driverDirectory);
        Archive.Context archive = new Archive.Context()
                .archiveDir(new File(arguments[4], "archive"))
                .controlChannel("aeron:udp?endpoint=" + arguments[2])
                .localControlChannel(LOCAL_CHANNEL);
        AeronArchive.Context archiveClient =
                new AeronArchive.Context().controlRequestChannel(LOCAL_CHANNEL).controlResponseChannel(LOCAL_CHANNEL);
        ConsensusModule.Context consensus = new ConsensusModule.Context()
                .clusterMemberId(Integer.parseInt(arguments[0]))
                .clusterMembers(arguments[1])
                .clusterDir(clusterDirectory)
                .archiveContext(archiveClient.clone())
                .errorHandler(System.err::println);
        ClusteredServiceContainer.Context service = new ClusteredServiceContainer.Context()
                .aeronDirectoryName(driverDirectory)
                .clusterDir(clusterDirectory)
                .archiveContext(archiveClient.clone())
                .clusteredService(new EchoService())
                .errorHandler(System.err::println);
        try (ClusteredMediaDriver unusedDriver = ClusteredMediaDriver.launch(driver, archive, consensus);
                ClusteredServiceContainer unusedService = ClusteredServiceContainer.launch(service)) {
            // Standard input ends when the benchmark's process does, so a node never outlives it.
            System.in.readAllBytes();
        }
    }
}
