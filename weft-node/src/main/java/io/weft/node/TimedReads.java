package io.weft.node;

import io.weft.core.host.Disk;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * For a node's only disk, whose calls may otherwise take any time. Checks, repair and a start read the medium on one thread each,
 * so those reads have a limit. A file fails while one of its reads hangs, and the other files are not affected.
 */
final class TimedReads implements InvocationHandler {
    /** Each holds a thread. With more, no file can be read. */
    private static final int MOST_HUNG_FILES = 64;

    private final Disk folder;
    private final Duration limit;
    private final Map<String, TimedDisk> hungByName = new ConcurrentHashMap<>();
    private final Set<TimedDisk> hung = ConcurrentHashMap.newKeySet();

    private TimedReads(Disk folder, Duration limit) {
        this.folder = folder;
        this.limit = limit;
    }

    static Disk of(Disk folder, Duration limit) {
        return (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, new TimedReads(folder, limit));
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
        switch (method.getName()) {
            case "folder" -> {
                return of(folder.folder((String) arguments[0]), limit);
            }
            case "openUncached" -> {
                return openUncached((String) arguments[0]);
            }
            case "openToRead" -> {
                return folder.openToRead(unlessHung((String) arguments[0]));
            }
            case "rename" -> rename((String) arguments[0], (String) arguments[1]);
            case "delete" -> {
                folder.delete((String) arguments[0]);
                hungByName.remove((String) arguments[0]);
            }
            default -> {
                try {
                    return method.invoke(folder, arguments);
                } catch (InvocationTargetException e) {
                    throw e.getTargetException();
                }
            }
        }
        return null;
    }

    private Disk.Reader openUncached(String name) throws IOException {
        TimedDisk calls = new TimedDisk(limit, givenUp -> {
            hung.add(givenUp);
            hungByName.put(name, givenUp);
        });
        return calls.limit(Disk.class, folder).openUncached(unlessHung(name));
    }

    private String unlessHung(String name) throws IOException {
        hung.removeIf(calls -> !calls.hangs());
        hungByName.values().removeIf(calls -> !calls.hangs());
        if (hungByName.containsKey(name) || hung.size() >= MOST_HUNG_FILES) {
            throw new IOException(name + ": an earlier read has not ended");
        }
        return name;
    }

    private void rename(String from, String to) throws IOException {
        folder.rename(from, to);
        TimedDisk calls = hungByName.remove(from);
        hungByName.compute(to, (name, replaced) -> calls);
    }
}
