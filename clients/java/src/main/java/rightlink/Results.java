package rightlink;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * The items of a scan, an export or a feed, which arrive a page at a time. They can be gone through once, by one thread.
 *
 * <p>Close it unless you go to its end. If it cannot read on, it throws and has skipped nothing, so begin another from the last
 * key or cursor.
 */
public final class Results<T> implements Iterable<T>, AutoCloseable {
  private final Call<List<T>> call;
  /** It is null once the last page has come. */
  private volatile Sidecar.Pending nextPage;
  private boolean isUsed;
  private boolean isClosed;

  Results(Connection connection, Call<List<T>> call) {
    this.call = call;
    nextPage = connection.begin(call);
  }

  @Override
  public Iterator<T> iterator() {
    if (isUsed) {
      throw new IllegalStateException("the results can be gone through only once");
    }
    isUsed = true;
    return new Iterator<>() {
      private Iterator<T> page = Collections.emptyIterator();

      @Override
      public boolean hasNext() {
        while (!page.hasNext() && nextPage != null) {
          page = awaitPage().iterator();
        }
        return page.hasNext();
      }

      @Override
      public T next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        return page.next();
      }
    };
  }

  /** Returns the items as a stream. Closing that closes these results. */
  public Stream<T> stream() {
    return StreamSupport.stream(Spliterators.spliteratorUnknownSize(iterator(), Spliterator.ORDERED), false).onClose(this::close);
  }

  /** Reads all the items. */
  public List<T> toList() {
    return stream().toList();
  }

  /** Ends the reading. Any thread may call this, and one that waits for a page then throws. */
  @Override
  public synchronized void close() {
    if (nextPage != null) {
      nextPage.close();
    }
    isClosed = true;
  }

  private List<T> awaitPage() {
    Sidecar.Reply reply = nextPage.await();
    synchronized (this) {
      if (isClosed) {
        throw RightlinkException.lost(false, "the results are closed", null);
      }
      nextPage = reply.hasMorePages() ? nextPage.askForNextPage() : null;
    }
    return reply.fields().isEmpty() ? List.of() : call.result().apply(reply.fields());
  }
}
