package io.weft.node;

import io.netty.buffer.ByteBuf;
import io.weft.core.host.Disk;
import io.weft.protocol.net.netty.Transport;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns a disk that hangs into one that fails, so that the loops which it shares with other disks go on. Each call runs on another
 * thread. One that is given up may still take effect, so every later call fails until it has ended.
 */
final class TimedDisk {
    private final Duration limit;
    private final Set<Future<?>> givenUp = ConcurrentHashMap.newKeySet();

    private final Consumer<TimedDisk> onGivenUp;

    TimedDisk(Duration limit) {
        this(limit, hung -> {});
    }

    TimedDisk(Duration limit, Consumer<TimedDisk> onGivenUp) {
        this.limit = limit;
        this.onGivenUp = onGivenUp;
    }

    /** Limits the methods of an interface that declare an exception, and those of the folders and files that they return. */
    <T> T limit(Class<T> type, T target) {
        return type.cast(wrap(type, target));
    }

    boolean hangs() {
        givenUp.removeIf(Future::isDone);
        return !givenUp.isEmpty();
    }

    private Object wrap(Class<?> type, Object target) {
        return Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> {
            boolean blocks = method.getExceptionTypes().length > 0;
            return blocks
                    ? callWithOwnBuffer(target, method, Objects.requireNonNullElse(arguments, new Object[0]))
                    : method.invoke(target, arguments);
        });
    }

    /** A call that is given up must not touch the caller's buffer later. */
    private @Nullable Object callWithOwnBuffer(Object target, Method method, Object[] arguments) throws Throwable {
        if (arguments.length < 2 || !(arguments[1] instanceof ByteBuf callers)) {
            return call(target, method, arguments, () -> {});
        }
        boolean reads = method.getName().equals("read");
        ByteBuf own = reads ? Transport.ALLOCATOR.directBuffer((int) arguments[2]) : callers.copy();
        arguments[1] = own.retain();
        try {
            Object result = call(target, method, arguments, own::release);
            if (reads) {
                callers.writeBytes(own);
            }
            return result;
        } finally {
            own.release();
        }
    }

    private @Nullable Object call(Object target, Method method, Object[] arguments, Runnable onEnd) throws Throwable {
        boolean hangs = hangs();
        Future<Object> call = ThreadedBlockFile.THREADS.submit(() -> {
            try {
                return hangs && !method.getName().equals("close") ? null : method.invoke(target, arguments);
            } finally {
                onEnd.run();
            }
        });
        try {
            if (!hangs) {
                Object result = call.get(limit.toNanos(), TimeUnit.NANOSECONDS);
                return method.getReturnType().isInterface() && (result instanceof Disk || result instanceof Disk.Reader)
                        ? wrap(method.getReturnType(), result)
                        : result;
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof InvocationTargetException thrown ? thrown.getTargetException() : e;
        } catch (TimeoutException e) {
            givenUp.add(call);
            onGivenUp.accept(this);
        }
        throw new IOException("the disk has not answered for " + limit.toSeconds() + " s");
    }
}
