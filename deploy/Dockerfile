# From the top of the checkout: docker build -f deploy/Dockerfile -t rightlink:0.1.0 .
# docs/operations.md says what a container must keep.

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --profile dist --locked --bin rightlink && strip --strip-debug target/dist/rightlink

FROM debian:bookworm-slim
# A health check needs curl, since it must present a certificate.
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates curl && rm -r /var/lib/apt/lists/* \
    && groupadd --system --gid 740 rightlink && useradd --system --uid 740 --gid 740 rightlink \
    && install -d -m 700 -o rightlink -g rightlink /var/lib/rightlink /var/lib/rightlink-watermark
COPY --from=build /source/target/dist/rightlink /usr/local/bin/
USER 740:740
ENV RIGHTLINK_DIR=/var/lib/rightlink RIGHTLINK_WATERMARK_DIR=/var/lib/rightlink-watermark
VOLUME /var/lib/rightlink /var/lib/rightlink-watermark
EXPOSE 7400
ENTRYPOINT ["rightlink"]
CMD ["node"]
