package com.wakefield.wex.server.warmup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Initializes whole packages before their code is compiled. The JVM discards compiled code when it reaches a class that
 * was uninitialized, or when any thread loads a subclass that overrides a method which the code has inlined.
 */
public final class ClassPreloader {
    private static final Logger LOG = LoggerFactory.getLogger(ClassPreloader.class);
    private static final String CLASS_SUFFIX = ".class";
    private static final Optional<ConstantPoolResolver> RESOLVER = ConstantPoolResolver.tryCreate();

    private ClassPreloader() {}

    /**
     * Initializes each class in the packages of {@code anchors}, and in their subpackages of the same JAR file, and
     * resolves its references. So does the JDK's socket class, for the code that handles a connection's failure.
     */
    public static void initializePackages(Class<?>... anchors) {
        initializeClass("sun.nio.ch.SocketChannelImpl", ClassLoader.getSystemClassLoader());
        for (Class<?> anchor : anchors) {
            for (String name : listClassNames(anchor)) {
                initializeClass(name, anchor.getClassLoader());
            }
        }
    }

    static List<String> listClassNames(Class<?> anchor) {
        try {
            Path location = Path.of(
                    anchor.getProtectionDomain().getCodeSource().getLocation().toURI());
            if (Files.isDirectory(location)) {
                return listClassNames(location, anchor.getPackageName());
            }
            try (FileSystem jar = FileSystems.newFileSystem(location)) {
                return listClassNames(jar.getPath("/"), anchor.getPackageName());
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list the classes of " + anchor.getPackageName(), e);
        } catch (URISyntaxException e) {
            throw new IllegalStateException("the location of " + anchor.getName() + " is not a path", e);
        }
    }

    private static void initializeClass(String name, ClassLoader loader) {
        try {
            Class<?> initialized = Class.forName(name, true, loader);
            if (RESOLVER.isPresent()) {
                for (Class<?> referenced : RESOLVER.get().resolveClasses(initialized)) {
                    // Other libraries' initializers can have side effects.
                    if (Throwable.class.isAssignableFrom(referenced)) {
                        Class.forName(referenced.getName(), true, referenced.getClassLoader());
                    }
                }
            }
        } catch (ReflectiveOperationException | LinkageError e) {
            LOG.debug("cannot initialize {}: {}", name, e.toString());
        }
    }

    private static List<String> listClassNames(Path root, String packageName) throws IOException {
        try (Stream<Path> files = Files.walk(root.resolve(packageName.replace('.', '/')))) {
            return files.map(file -> root.relativize(file).toString())
                    .filter(name -> name.endsWith(CLASS_SUFFIX))
                    .map(name -> name.substring(0, name.length() - CLASS_SUFFIX.length())
                            .replace('/', '.'))
                    .toList();
        }
    }
}
