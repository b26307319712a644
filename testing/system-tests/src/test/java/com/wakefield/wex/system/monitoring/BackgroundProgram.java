package com.wakefield.wex.system.monitoring;

import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.system.Programs;
import com.wakefield.wex.system.WexProcess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A server of another vendor that runs as a child of the test, with its output in a file. */
final class BackgroundProgram implements AutoCloseable {
    private final ProcessBuilder builder;
    private final Path logFile;
    private final int port;
    private Process process;

    /** Starts the program {@code name}, and returns once it listens on the loopback {@code port}. */
    BackgroundProgram(Path directory, int port, String name, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(Programs.findOrSkip(name).toString()));
        command.addAll(List.of(arguments));
        this.port = port;
        logFile = Files.createTempFile(directory, name, ".out");
        builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile());
        startProcess();
    }

    void startProcess() throws IOException {
        process = builder.start();
        WexProcess.waitUntil("port " + port, () -> !process.isAlive() || isListening());
        if (!process.isAlive()) {
            throw new IOException(builder.command() + " has exited: " + TextFiles.read(logFile));
        }
    }

    void killProcess() {
        process.destroyForcibly().onExit().join();
    }

    @Override
    public void close() {
        killProcess();
    }

    private boolean isListening() {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return socket.isConnected();
        } catch (IOException e) {
            return false;
        }
    }
}
