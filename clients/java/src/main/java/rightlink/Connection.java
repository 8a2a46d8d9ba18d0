package rightlink;

import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** What a client and its views share: a sidecar, which is replaced if it dies, and the two ways to wait for it. */
final class Connection {
  private final String address;
  private final Options options;
  private volatile Sidecar sidecar;
  private boolean isClosed;

  Connection(String address, Options options) {
    this.address = address;
    this.options = options;
    sidecar = Sidecar.start(address, options, false);
  }

  synchronized void close() {
    isClosed = true;
    sidecar.stop();
  }

  Sidecar.Pending begin(Call<?> call) {
    Sidecar running = sidecar.hasEnded() ? replaceSidecar() : sidecar;
    call.request().setDeadline(Instant.now().plus(options.timeout()));
    return running.begin(call.request(), call.writes());
  }

  <T> T await(Call<T> call) {
    return call.result().apply(begin(call).await().fields());
  }

  <T> CompletableFuture<T> submit(Call<T> call) {
    Sidecar.Pending pending;
    try {
      pending = begin(call);
    } catch (RightlinkException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
    var result = new Outcome<T>(pending);
    // The thread that reads replies runs none of the user's code, which might wait for another reply.
    var unused = pending.reply().thenAcceptAsync(reply -> result.settle(call, reply));
    return result;
  }

  private synchronized Sidecar replaceSidecar() {
    if (isClosed) {
      throw RightlinkException.lost(false, "the client is closed", null);
    }
    if (sidecar.hasEnded()) {
      sidecar = Sidecar.start(address, options, true);
    }
    return sidecar;
  }

  /** It gives its call up before any stage that depends on it can begin another. */
  private static final class Outcome<T> extends CompletableFuture<T> {
    private final Sidecar.Pending pending;

    Outcome(Sidecar.Pending pending) {
      this.pending = pending;
    }

    void settle(Call<T> call, Sidecar.Reply reply) {
      try {
        super.complete(call.result().apply(pending.check(reply).fields()));
      } catch (RuntimeException failure) {
        super.completeExceptionally(failure);
      }
    }

    @Override
    public boolean cancel(boolean mayInterrupt) {
      pending.cancel();
      return super.cancel(mayInterrupt);
    }

    @Override
    public boolean complete(T value) {
      pending.cancel();
      return super.complete(value);
    }

    @Override
    public boolean completeExceptionally(Throwable failure) {
      Objects.requireNonNull(failure);
      pending.cancel();
      return super.completeExceptionally(failure);
    }
  }
}
