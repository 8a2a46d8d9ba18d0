//! The `rightlink` program. Each command is a module of [`commands`]; what several share is beside it.

mod archive;
mod bulk;
mod clocks;
mod commands;
mod confirm;
mod crew;
mod divide;
mod ending;
mod erase;
mod failure;
mod files;
mod founding;
mod killed;
mod memory;
mod notation;
mod output;
mod patience;
mod progress;
mod purge;
mod reading_at;
mod record;
mod runtime;
mod selection;
mod settings;
mod spreadsheet;
mod target;
mod time_unit;
mod vigil;
mod wait;
mod wall_clock;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};

use crate::commands::Command;

const EPILOGUE: &str = "\
Getting started:
  rightlink demo                                     watch a cluster at work
  eval \"$(rightlink local up)\"                       start one of your own
  rightlink put 17/2027-01-01T08:00:00Z/1Z9 hello
  rightlink scan --from 17 --to 18

A key is DEPOT/TIME/PARCEL, where TIME is RFC 3339 or whole microseconds since 1970.
A key with no slash is plain text, and --hex gives or prints any bytes.

Exit codes:
  0  done
  1  not found, a check failed, or something was left out, which it lists
  2  bad input
  3  refused or unreachable; no record was changed
  4  outcome unknown; the change may or may not have been made";

/// An ordered key-value store: one B-link tree, replicated across many machines
#[derive(Parser)]
#[command(name = "rightlink", version, after_help = EPILOGUE, max_term_width = 110)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    target: target::Target,
}

/// Runs the command that the process's arguments name, and reports its failure.
pub fn main() -> ExitCode {
    let result = run();
    ending::prepare();
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(failure) => {
            output::note(failure.message);
            ExitCode::from(failure.exit as u8)
        }
    }
}

fn run() -> failure::Result {
    let matches = settings::parse(program())?;
    let Cli { command, mut target } = Cli::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    target.take_ids_of_machines(&program(), &matches);
    files::make_room();
    if !matches!(command, Command::Node(_) | Command::Proxy(_) | Command::Demo(_)) {
        rightlink_client::under_way::tell_of_writes(killed::note_write);
        // The benchmark does not wait for its writes when it is interrupted, so it must leave its note.
        if !matches!(command, Command::Bench(_)) {
            ending::catch_signals();
        }
    }
    // A command that is missing here waits all the same, but only as its first write leaves.
    if matches!(
        command,
        Command::Put(_)
            | Command::Delete(_)
            | Command::Atomic(_)
            | Command::Expire(_)
            | Command::Import(_)
            | Command::Restore(_)
            | Command::Rewind(_)
            | Command::Bench(_)
    ) {
        killed::prepare_to_write(&target)?;
    }
    command.run(&target)
}

fn program() -> clap::Command {
    settings::extend(Cli::command())
}

#[test]
fn the_command_line_is_consistent() {
    program().debug_assert();
}
