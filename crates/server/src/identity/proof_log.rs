//! What a node's log says when its next start, or this one, depends on other machines.

use std::path::Path;

use rightlink_protocol::{Machine, MachineId};

/// Says that the start found no mark at `path`, or no place for one.
pub fn report_missing_mark(machine: &mut Machine, path: Option<&Path>) {
    machine.declare_missing_mark(path.unwrap_or(Path::new("/dev/shm")).display().to_string());
    let cause = match path {
        Some(path) => format!(
            "the mark {} is missing, as it is after a reboot or in a container with a new /dev/shm",
            path.display()
        ),
        None => "no mark can be kept in /dev/shm or /run, so every restart counts as a reboot".into(),
    };
    tracing::warn!(
        event = "no_mark",
        "{cause}. Each replica here waits for all the other members of its group"
    );
}

/// Warns that a start after this stop may need an operator, if a member of one of the machine's groups is away.
pub fn warn_of_stop(machine: &Machine, me: MachineId) {
    let roster = machine.roster();
    let absent =
        machine.absent_witnesses().into_iter().filter_map(|id| Some(roster.machines.get(&id)?.node()));
    let absent: Vec<&str> = absent.collect();
    if let Some(own) = roster.node_address_of(me).filter(|_| !absent.is_empty()) {
        tracing::warn!(
            event = "stopping_beside_absent_member",
            "this machine shares groups with {}, which cannot report now. If this computer reboots, those groups will go \
             without it until every member is back, or until you run `rightlink vouch {own} --cluster-id {}`. While half \
             of the machines or more are away, they go without it after any restart, and no `vouch` helps",
            absent.join(", "),
            roster.cluster
        );
    }
}
