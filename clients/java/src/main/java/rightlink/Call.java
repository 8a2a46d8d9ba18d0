package rightlink;

import java.util.function.Function;

/** A request, and how to read its answer or each of its pages. */
record Call<T>(Message request, boolean writes, Function<Fields, T> result) {
  <U> Call<U> map(Function<T, U> then) {
    return new Call<>(request, writes, result.andThen(then));
  }
}
