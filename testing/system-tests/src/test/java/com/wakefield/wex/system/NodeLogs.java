package com.wakefield.wex.system;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.joining;

import com.wakefield.wex.config.text.TextFiles;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Merges the ends of the nodes' logs by time, so that output whose start is truncated still has the latest events. */
public final class NodeLogs extends SimpleFileVisitor<Path> {
    private static final int LINES_PER_LOG = 15;
    private static final Pattern LOG_LINE = Pattern.compile("([\\d-]+T([\\d:.]+))\\S* (.*)");

    private record Line(String timestamp, String text) {}

    private final List<Line> lines = new ArrayList<>();

    private NodeLogs() {}

    /** Returns the last lines of each node's log, for all cluster directories under {@code directory}. */
    public static String mergeTails(Path directory) throws IOException {
        NodeLogs logs = new NodeLogs();
        Files.walkFileTree(directory, logs);
        return logs.lines.stream()
                .sorted(comparing(Line::timestamp))
                .map(Line::text)
                .collect(joining("\n"));
    }

    @Override
    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
        if (file.getParent().endsWith("logs")) {
            List<Line> fileLines = readLines(file);
            lines.addAll(fileLines.subList(Math.max(0, fileLines.size() - LINES_PER_LOG), fileLines.size()));
        }
        return FileVisitResult.CONTINUE;
    }

    /** Running nodes delete files during the walk. */
    @Override
    public FileVisitResult visitFileFailed(Path file, IOException exception) {
        return FileVisitResult.CONTINUE;
    }

    /** A line without a timestamp, such as a stack frame, gets that of the line before it. */
    private static List<Line> readLines(Path file) {
        String nodeName = file.getFileName().toString().replace(".log", "");
        List<Line> fileLines = new ArrayList<>();
        String timestamp = "";
        for (String text : TextFiles.read(file).lines().toList()) {
            Matcher matcher = LOG_LINE.matcher(text);
            if (matcher.matches()) {
                timestamp = matcher.group(1);
                fileLines.add(new Line(timestamp, matcher.group(2) + " " + nodeName + " " + matcher.group(3)));
            } else {
                fileLines.add(new Line(timestamp, nodeName + " " + text));
            }
        }
        return fileLines;
    }
}
