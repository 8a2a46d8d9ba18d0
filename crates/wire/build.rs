//! Generates the protobuf types. `protox` parses the schema, so the build needs no `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto/rightlink.proto");
    let schema = protox::compile(["rightlink.proto"], ["proto"])?;
    // As `Bytes`, keys and values are slices of the frame that they came in, not copies.
    prost_build::Config::new()
        .bytes(["."])
        // Boxed, so that they do not enlarge every request and response.
        .boxed(".rightlink.v1.Request.op.changes")
        .boxed(".rightlink.v1.Response.outcome.changes")
        .boxed(".rightlink.v1.Request.op.summary")
        .boxed(".rightlink.v1.Response.outcome.summary")
        .boxed(".rightlink.v1.Request.op.find_parcel")
        .boxed(".rightlink.v1.Response.outcome.whereabouts")
        .boxed(".rightlink.v1.Request.op.snapshots")
        .boxed(".rightlink.v1.Request.op.at_snapshot")
        .boxed(".rightlink.v1.Request.op.sweep")
        .boxed(".rightlink.v1.Response.outcome.swept")
        .compile_fds(schema)?;
    Ok(())
}
