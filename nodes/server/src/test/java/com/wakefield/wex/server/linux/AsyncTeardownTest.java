package com.wakefield.wex.server.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AsyncTeardownTest {
    /** Prints a byte once it has its child, and exits at the end of its input. */
    public static final class Parent {
        private Parent() {}

        public static void main(String[] arguments) throws IOException {
            AsyncTeardown.start();
            System.out.print('x');
            System.out.flush();
            System.exit(System.in.readAllBytes().length);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @Timeout(120)
    void shouldShareTheAddressSpaceWithAChildThatEndsWithItsParent(boolean isKilled) throws Exception {
        Process parent = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Parent.class.getName())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            assertThat(parent.getInputStream().read()).isEqualTo('x');
            List<ProcessHandle> children = parent.children().toList();
            assertThat(children).hasSize(1);
            long childPid = children.get(0).pid();
            assertThat(readProcessFile(childPid, "comm")).isEqualTo("wex-teardown\n");
            // A copy, as after a fork, would have other page counts.
            while (!readProcessFile(childPid, "statm").equals(readProcessFile(parent.pid(), "statm"))) {
                Thread.sleep(10);
            }

            if (isKilled) {
                parent.toHandle().destroyForcibly();
            } else {
                parent.getOutputStream().close();
            }

            // Without an init process, the child stays a zombie, which has no memory.
            while (readProcessFile(childPid, "status").contains("VmRSS")) {
                Thread.sleep(10);
            }
        } finally {
            parent.destroyForcibly();
        }
    }

    /** Returns an empty string if the process has ended. */
    private static String readProcessFile(long pid, String name) {
        try {
            return Files.readString(Path.of("/proc", Long.toString(pid), name));
        } catch (IOException e) {
            return "";
        }
    }
}
