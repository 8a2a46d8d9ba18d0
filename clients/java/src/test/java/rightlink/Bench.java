package rightlink;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The Java library's part in tools/measure/libraries, which describes its work. */
public final class Bench {
  private static final int DEPOTS = 200;
  private static final int BATCH = 1000;
  private static final int PUTTERS = 4;
  private static final int CALLERS = 32;
  private static final int VALUE_BYTES = 100;
  private static final long FIRST_MICROS = 1_798_761_600_000_000L;

  private Bench() {}

  public static void main(String[] arguments) throws InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
      System.err.println(failure);
      System.exit(1);
    });
    int records = Integer.parseInt(arguments[1]);
    try (Client client = Client.connect(arguments[0])) {
      double puts = BATCH * rate(PUTTERS, records / BATCH, step -> {
        var some = new HashMap<Key, byte[]>();
        IntStream.range(step * BATCH, (step + 1) * BATCH).forEach(number -> some.put(key(number), value(number)));
        client.putMany(some);
      });
      double lookups = rate(CALLERS, records / 4, step -> {
        int number = ThreadLocalRandom.current().nextInt(records);
        if (!Arrays.equals(client.get(key(number)).orElseThrow(), value(number))) {
          throw new AssertionError(key(number) + " has a wrong value");
        }
      });
      System.out.println(Math.round(puts) + " " + Math.round(lookups));
    }
  }

  private static Key key(int number) {
    return Key.of(1 + number % DEPOTS, Key.timeOf(FIRST_MICROS + number), "1Z" + number);
  }

  private static byte[] value(int number) {
    return ByteBuffer.allocate(VALUE_BYTES).putLong(number).array();
  }

  /** Has so many threads share the steps, and returns how many they made a second. */
  private static double rate(int workers, int steps, IntConsumer step) throws InterruptedException {
    var taken = new AtomicInteger();
    Runnable work = () -> {
      for (int number = taken.getAndIncrement(); number < steps; number = taken.getAndIncrement()) {
        step.accept(number);
      }
    };
    long began = System.nanoTime();
    List<Thread> threads = Stream.generate(() -> new Thread(work)).limit(workers).toList();
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      thread.join();
    }
    return steps * 1e9 / (double) (System.nanoTime() - began);
  }
}
