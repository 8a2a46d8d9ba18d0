package rightlink;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** One run of {@code rightlink sidecar}, and the calls that wait for it. crates/sidecar describes its protocol. */
final class Sidecar {
  private static final long VERSION = 1;
  private static final long PAGE = 1;
  private static final long ERROR = 2;
  /** This library's own kind of reply, for a call that will never be answered. */
  private static final long LOST = -1;
  private static final Duration PING_INTERVAL = Duration.ofSeconds(1);
  /** A sidecar is given a timeout to answer a ping, and at least so long, since a large call can occupy it for seconds. */
  private static final Duration LEAST_PATIENCE = Duration.ofSeconds(10);

  private final Process process;
  private final Map<Long, CompletableFuture<Reply>> waiting = new HashMap<>();
  private ByteArrayOutputStream outbox = new ByteArrayOutputStream();
  private long lastId;
  private volatile boolean hasEnded;

  record Reply(long kind, Fields fields) {
    boolean hasMorePages() {
      return kind == PAGE;
    }
  }

  /** The next reply to a call that has been sent. */
  record Pending(Sidecar sidecar, long id, boolean writes, CompletableFuture<Reply> reply) {
    Reply await() {
      try {
        return check(reply.get());
      } catch (InterruptedException interruption) {
        close();
        Thread.currentThread().interrupt();
        throw RightlinkException.lost(writes, "the call was interrupted", interruption);
      } catch (ExecutionException impossible) {
        throw new AssertionError(impossible);
      }
    }

    /** Throws unless the reply is an answer or a page. */
    Reply check(Reply reply) {
      if (reply.kind == LOST) {
        throw RightlinkException.lost(writes, "the call was closed, or `rightlink sidecar` has ended", null);
      }
      if (reply.kind == ERROR) {
        Fields error = reply.fields.copy();
        throw RightlinkException.of(error.text(), error.text(), error.key());
      }
      return reply;
    }

    Pending askForNextPage() {
      return sidecar.expect(id, new Message("next"), false);
    }

    void cancel() {
      synchronized (sidecar) {
        sidecar.waiting.remove(id);
        sidecar.post(id, new Message("cancel"));
      }
    }

    /** Gives the call up, and wakes whoever waits for it. */
    void close() {
      cancel();
      reply.complete(new Reply(LOST, null));
    }
  }

  private Sidecar(Process process) {
    this.process = process;
  }

  static Sidecar start(String address, Options options, boolean replacesOne) {
    Message opening = new Message("open").number(VERSION).text(address).duration(options.timeout());
    opening.optionalText(options.tls().map(Path::toString).orElse(null)).flag(replacesOne);
    var command = new ProcessBuilder(options.program().toString(), "sidecar").redirectError(ProcessBuilder.Redirect.INHERIT);
    // The program would take these for its own settings.
    command.environment().keySet().removeIf(variable -> variable.startsWith("RIGHTLINK_"));
    Sidecar sidecar;
    try {
      sidecar = new Sidecar(command.start());
    } catch (IOException failure) {
      String advice = ". Install `rightlink` on the PATH, or give its path to Options.withProgram";
      throw RightlinkException.lost(false, failure.getMessage() + advice, failure);
    }
    inBackground("rightlink-requests", sidecar::sendRequests);
    inBackground("rightlink-replies", sidecar::takeReplies);
    try {
      sidecar.begin(opening, false).await();
    } catch (RightlinkException failure) {
      sidecar.stop();
      throw failure;
    }
    inBackground("rightlink-watch", () -> sidecar.watch(Collections.max(List.of(options.timeout(), LEAST_PATIENCE))));
    return sidecar;
  }

  /** Stops a sidecar that no longer answers, since it is the one that keeps the calls' timeouts. */
  private void watch(Duration patience) {
    try {
      while (!process.waitFor(PING_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
        begin(new Message("ping"), false).reply().get(patience.toMillis(), TimeUnit.MILLISECONDS);
      }
    } catch (TimeoutException | ExecutionException | InterruptedException silence) {
      stop();
    }
  }

  boolean hasEnded() {
    return hasEnded;
  }

  void stop() {
    process.toHandle().destroyForcibly();
    process.onExit().join();
    synchronized (this) {
      hasEnded = true;
      notifyAll();
    }
  }

  synchronized Pending begin(Message request, boolean writes) {
    return expect(++lastId, request, writes && !hasEnded);
  }

  private synchronized Pending expect(long id, Message request, boolean writes) {
    var reply = new CompletableFuture<Reply>();
    if (hasEnded) {
      reply.complete(new Reply(LOST, null));
    } else {
      waiting.put(id, reply);
      post(id, request);
    }
    return new Pending(this, id, writes, reply);
  }

  private synchronized void post(long id, Message request) {
    if (outbox.size() == 0) {
      notifyAll();
    }
    request.writeTo(outbox, id);
  }

  private synchronized CompletableFuture<Reply> takeWaiting(long id) {
    return waiting.remove(id);
  }

  /** Returns all that has gathered since the last time, or null once the sidecar has ended. */
  private synchronized ByteArrayOutputStream takeRequests() throws InterruptedException {
    while (outbox.size() == 0 && !hasEnded) {
      wait();
    }
    ByteArrayOutputStream requests = outbox;
    outbox = new ByteArrayOutputStream(1024);
    return hasEnded ? null : requests;
  }

  private void sendRequests() {
    try (OutputStream input = process.getOutputStream()) {
      for (var requests = takeRequests(); requests != null; requests = takeRequests()) {
        requests.writeTo(input);
        input.flush();
      }
    } catch (IOException | InterruptedException ended) {
      // Its input is closed, so the sidecar ends, and the other thread tells the callers.
    }
  }

  private void takeReplies() {
    try (var output = new DataInputStream(new BufferedInputStream(process.getInputStream(), 64 << 10))) {
      while (true) {
        byte[] frame = new byte[Integer.reverseBytes(output.readInt())];
        output.readFully(frame);
        var fields = new Fields(ByteBuffer.wrap(frame));
        CompletableFuture<Reply> reply = takeWaiting(fields.number());
        if (reply != null) {
          reply.complete(new Reply(fields.number(), fields));
        }
      }
    } catch (IOException ended) {
      // The sidecar has been stopped, or has died.
    } finally {
      stop();
      synchronized (this) {
        waiting.values().forEach(reply -> reply.complete(new Reply(LOST, null)));
        waiting.clear();
      }
    }
  }

  private static void inBackground(String name, Runnable work) {
    var thread = new Thread(work, name);
    thread.setDaemon(true);
    thread.start();
  }
}
