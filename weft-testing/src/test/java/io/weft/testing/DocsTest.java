package io.weft.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.weft.cli.Main;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Keeps the manual true to the product: its commands parse, its Java compiles, and its links lead somewhere. */
class DocsTest {
    private static final Path HOME = Path.of("..");
    private static final Pattern COMMAND = Pattern.compile("(?:^|[|&;] *|bin/)weft ([^|&;<>#]*)");
    private static final Pattern WORD = Pattern.compile("'[^']*'|\"[^\"]*\"|\\S+");
    private static final Pattern TEST = Pattern.compile("\\b([A-Z]\\w+Test)(?:\\.(\\w+))?`");
    private static final Pattern LINK = Pattern.compile("]\\((?!\\w+:)([^)#]*)#?([^)]*)\\)");

    /** What a fragment of Java may take for granted. Each goes in place of the {@code %s}. */
    private static final String SURROUNDINGS = """
            import static java.nio.charset.StandardCharsets.UTF_8;
            import io.weft.client.*;
            import java.nio.file.*;
            import java.time.*;
            import java.util.*;
            import java.util.concurrent.*;
            import java.util.concurrent.atomic.*;
            abstract class Given {
              record Order(byte[] key, byte[] bytes) {}
              Weft weft; Publisher publisher; Reader reader; byte[] key, value; String servers, token; boolean running;
              List<Order> orders; java.util.stream.Stream<String> lines; java.security.MessageDigest digest;
              abstract void charge(byte[] key, byte[] value);
              abstract void save(List<Message> messages);
              void fragment() throws Exception {
            %s
              }
            }
            """;

    static List<Path> pages() throws IOException {
        try (Stream<Path> docs = Files.walk(HOME.resolve("docs"));
                Stream<Path> top = Files.list(HOME)) {
            return Stream.concat(top, docs)
                    .filter(file -> file.toString().endsWith(".md"))
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("pages")
    void commandsParse(Path page) throws IOException {
        for (String block : blocks(page, "sh")) {
            // A line with brackets is a synopsis.
            block.replace("\\\n", " ")
                    .lines()
                    .map(line -> line.replaceFirst("(^| )#.*", ""))
                    .filter(line -> !line.contains("["))
                    .flatMap(line -> COMMAND.matcher(line).results())
                    .forEach(command -> {
                        String[] words = words(command.group(1));
                        assertThatCode(() -> Main.commandLine(words).parseArgs(words))
                                .as(command.group())
                                .doesNotThrowAnyException();
                    });
        }
    }

    @ParameterizedTest
    @MethodSource("pages")
    void javaCompiles(Path page, @TempDir Path folder) throws IOException {
        for (String block : blocks(page, "java")) {
            String source = block.startsWith("import ")
                    ? block.replace("public class", "class")
                    : SURROUNDINGS.formatted(block.replace("{ ... }", "{}"));
            Path file = Files.writeString(folder.resolve("Given.java"), source);
            ByteArrayOutputStream errors = new ByteArrayOutputStream();
            int status = ToolProvider.getSystemJavaCompiler().run(null, null, errors, "-proc:none", file.toString());
            assertThat(status).as(errors::toString).isZero();
        }
    }

    @ParameterizedTest
    @MethodSource("pages")
    void linksLeadSomewhere(Path page) throws IOException {
        List<String> broken = new ArrayList<>();
        for (var link : LINK.matcher(Files.readString(page)).results().toList()) {
            Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
            if (!Files.exists(target)
                    || !link.group(2).isEmpty() && !anchors(target).contains(link.group(2))) {
                broken.add(link.group());
            }
        }
        assertThat(broken).isEmpty();
    }

    /** A method's name may be cut short. */
    @ParameterizedTest
    @MethodSource("pages")
    void namedTestsExist(Path page) throws IOException {
        List<String> missing = new ArrayList<>();
        for (var test : TEST.matcher(Files.readString(page)).results().toList()) {
            String method = test.group(2) == null ? "" : "void " + test.group(2);
            boolean found = false;
            for (Path file : sourcesOf(test.group(1))) {
                found |= Files.readString(file).contains(method);
            }
            if (!found) {
                missing.add(test.group());
            }
        }
        assertThat(missing).isEmpty();
    }

    private static List<Path> sourcesOf(String test) throws IOException {
        List<Path> found = new ArrayList<>();
        try (DirectoryStream<Path> modules =
                Files.newDirectoryStream(HOME, module -> Files.exists(module.resolve("src/test")))) {
            for (Path module : modules) {
                try (Stream<Path> files = Files.walk(module.resolve("src/test"))) {
                    files.filter(file -> file.endsWith(test + ".java")).forEach(found::add);
                }
            }
        }
        return found;
    }

    private static List<String> blocks(Path page, String language) throws IOException {
        return Pattern.compile("(?ms)^```" + language + "\\n(.*?)^```")
                .matcher(Files.readString(page))
                .results()
                .map(block -> block.group(1))
                .toList();
    }

    private static String[] words(String command) {
        return WORD.matcher(command)
                .results()
                .map(word -> word.group().replaceAll("^['\"]|['\"]$", ""))
                .toArray(String[]::new);
    }

    private static List<String> anchors(Path page) throws IOException {
        return Files.readAllLines(page).stream()
                .filter(line -> line.startsWith("#"))
                .map(line -> line.toLowerCase(Locale.ROOT)
                        .replaceAll("^#+ |[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }
}
