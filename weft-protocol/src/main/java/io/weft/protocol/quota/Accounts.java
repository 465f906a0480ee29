package io.weft.protocol.quota;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The allowances of the users that a node has served of late, for any thread. The root's limit on users bounds it. */
public final class Accounts {
    private final Map<String, Account> byUser = new ConcurrentHashMap<>();
    private volatile Consumer<Account> onOpened = account -> {};

    /** One user's allowances. They are unlimited until someone sets them, and {@code known} completes once they follow its quota. */
    public record Account(String user, Allowance publish, Allowance read, CompletableFuture<Void> known) {
        public Allowance of(Direction direction) {
            return direction == Direction.PUBLISH ? publish : read;
        }
    }

    /** The listener gets each account before its first use, on the thread that needs it. */
    public void onOpened(Consumer<Account> listener) {
        onOpened = listener;
    }

    /** Ask again for each use, since an idle account is closed. */
    public Account of(String user) {
        Account known = byUser.get(user);
        return known != null ? known : byUser.computeIfAbsent(user, this::open);
    }

    public void close(Account account) {
        byUser.remove(account.user, account);
    }

    private Account open(String user) {
        Account account = new Account(user, new Allowance(), new Allowance(), new CompletableFuture<>());
        onOpened.accept(account);
        return account;
    }
}
