package com.wakefield.wex.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompilerCommandsTest {
    /** The JVM silently ignores a command whose method has been renamed. */
    @Test
    void shouldNameOnlyExistingMethods() throws IOException, ClassNotFoundException {
        List<String> commands = Files.readAllLines(Path.of("src/main/dist/lib/compiler-commands")).stream()
                .filter(line -> line.startsWith("dontinline "))
                .toList();

        assertThat(commands).isNotEmpty();
        for (String command : commands) {
            String[] words = command.split(" |::");
            assertThat(Class.forName(words[1]).getDeclaredMethods())
                    .as(command)
                    .extracting(Method::getName)
                    .contains(words[2]);
        }
    }
}
