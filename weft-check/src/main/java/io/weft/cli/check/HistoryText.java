package io.weft.cli.check;

import java.lang.reflect.Proxy;
import java.util.StringJoiner;
import java.util.function.Consumer;

/** Turns each event into a line: the name of its {@link History} method, and the arguments. */
final class HistoryText {
    private HistoryText() {}

    static History to(Consumer<String> lines) {
        return (History) Proxy.newProxyInstance(
                History.class.getClassLoader(), new Class<?>[] {History.class}, (proxy, method, arguments) -> {
                    StringJoiner line = new StringJoiner(" ").add(method.getName());
                    for (Object argument : arguments) {
                        line.add(argument instanceof String text ? '"' + text + '"' : String.valueOf(argument));
                    }
                    lines.accept(line.toString());
                    return null;
                });
    }
}
