//! Generates the gRPC code with `protox`, so that building needs no `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors = protox::compile(["vatrena/v1/ledger.proto"], ["proto"])?;
    let output_directory = std::path::PathBuf::from(std::env::var("OUT_DIR")?);
    let encoding = protox::prost::Message::encode_to_vec(&descriptors);
    std::fs::write(output_directory.join("descriptors.bin"), encoding)?;
    tonic_prost_build::configure()
        .build_transport(false)
        .bytes(".")
        .codec_path("crate::SmallBufferCodec")
        .compile_fds(descriptors)?;
    Ok(())
}
