//! `rightlink standby`
//!
//! A standby is a restore that goes on. All that it must remember is in its cluster's [roster](rightlink_protocol::roster::Site), so
//! each of these commands may be killed, repeated or run on several computers at once.

mod alone;
mod apply;
mod follow;
mod follower;
mod late_writes;
mod promote;
mod settings;
mod trail;

use crate::failure::{Exit, Result};
use crate::target::Target;

pub const EXAMPLE: &str = "\
At the first site, and then at the second:
  rightlink backup s3://south/scans --follow
  rightlink standby follow s3://south/scans --cluster $SOUTH

A planned cut-over, and one after the loss of the first site:
  rightlink standby promote s3://south/scans --cluster $SOUTH --primary $NORTH
  rightlink standby promote s3://south/scans --cluster $SOUTH --stopped $NORTH

Clients and proxies use whichever is the primary:
  --cluster $NORTH+$SOUTH";

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make the cluster a standby of the one that is backed up in TARGET, and keep it current until interrupted
    ///
    /// The cluster must be empty, or have given way to that one. It serves reads from its last consistent point, and refuses writes.
    Follow(follow::Args),
    /// Make a standby the primary
    ///
    /// With --primary, the old site refuses clients for a moment, and no write is lost. With --stopped, the standby takes over at the
    /// backup's last consistent point. If it is interrupted, run it again.
    Promote(promote::Args),
    /// Print what the old site had acknowledged after the point at which its standby took over, as JSON lines. It needs no cluster
    LateWrites(late_writes::Args),
    /// Make a cluster that has given way the primary again, if its successor is lost before it has served
    Reinstate(promote::ReinstateArgs),
}

pub fn run(target: &Target, args: Args) -> Result {
    target.enter_all_tables();
    if !matches!(args.action, Action::LateWrites(_)) && target.whole_address()?.standby.is_some() {
        return Err(Exit::BadInput
            .because("--cluster must name only the one site that is meant. Nothing was changed."));
    }
    match args.action {
        Action::Follow(args) => follow::run(target, args),
        Action::Promote(args) => promote::run(target, args),
        Action::LateWrites(args) => late_writes::run(target, args),
        Action::Reinstate(args) => promote::reinstate(target, args),
    }
}
