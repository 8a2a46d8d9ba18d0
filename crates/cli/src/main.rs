//! The `rightlink` program is a library, which Cargo can compile while the crates beneath it still generate code.
//! A program would have to wait for them.

fn main() -> std::process::ExitCode {
    rightlink_cli::main()
}
