//! `rightlink completions`

use clap_complete::Shell;

use crate::failure::Result;
use crate::output;

#[derive(clap::Args)]
pub struct Args {
    shell: Shell,
}

pub fn run(Args { shell }: Args) -> Result {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut crate::program(), "rightlink", &mut script);
    output::write(&script).map(drop)
}
