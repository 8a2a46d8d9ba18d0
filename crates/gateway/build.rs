//! Generates the gRPC service. `protox` parses the schema, so the build needs no `protoc`.

use std::path::PathBuf;
use std::{env, fs};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=../../proto");
    let mut compiler = protox::Compiler::new(["../../proto"])?;
    compiler.include_source_info(true).open_file("rightlink/store.proto")?;
    // For reflection, comments and all.
    fs::write(PathBuf::from(env::var("OUT_DIR")?).join("schema.bin"), compiler.encode_file_descriptor_set())?;
    tonic_prost_build::configure()
        .build_client(false)
        .bytes(".")
        .codec_path("crate::grpc::codec::Thrifty")
        .compile_fds(compiler.file_descriptor_set())?;
    Ok(())
}
