//! Generates the gRPC service. `protox` parses the schema, so the build needs no `protoc`.

use std::path::PathBuf;
use std::{env, fs};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=../../proto");
    let mut compiler = protox::Compiler::new(["../../proto"])?;
    compiler.include_source_info(true).open_file("rightlink/store.proto")?;
    let out = PathBuf::from(env::var("OUT_DIR")?);
    // For reflection, comments and all.
    fs::write(out.join("schema.bin"), compiler.encode_file_descriptor_set())?;
    fs::write(out.join("writing_methods.rs"), format!("&{:?}", writing_methods(&compiler)))?;
    tonic_prost_build::configure()
        .build_client(false)
        .bytes(".")
        .codec_path("crate::grpc::codec::Thrifty")
        .compile_fds(compiler.file_descriptor_set())?;
    Ok(())
}

/// Returns the methods that may write: those whose requests have a write's id or its deadline.
fn writing_methods(compiler: &protox::Compiler) -> Vec<String> {
    let schema = compiler.descriptor_pool();
    let methods = schema.services().flat_map(|service| Vec::from_iter(service.methods()));
    let writing = methods.filter(|method| {
        method.input().fields().any(|field| {
            field.kind().as_message().is_some_and(|message| ["WriteId", "Deadline"].contains(&message.name()))
        })
    });
    writing.map(|method| method.name().into()).collect()
}
