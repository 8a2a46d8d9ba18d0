//! A busy machine's followers apply their entries on a second thread, while its own serves the leaders' clients.
//!
//! That is about a quarter of its work. The followers are away only within one poll, and change nothing but themselves meanwhile.
//! So the poll has the same result whichever thread does the work, and nothing else in the machine can miss them.

use std::collections::BTreeMap;

use rightlink_tree::GroupId;

use super::Machine;
use crate::cluster::load::phases::Phase;
use crate::env::Env;
use crate::replica::{Backlog, Replica};

/// Followers are lent once their entries come to this part of what one may apply in a poll. Less is done before a thread has woken.
const WORTH_LENDING_DIVISOR: usize = 4;

/// The driver's means of [applying](Backlog::apply) backlogs while the machine does something else.
pub trait Assistant: Send {
    fn lend(&mut self, backlog: Backlog);

    /// Returns the backlogs that were lent, one at a time and in any order. The machine applies whatever is left of each.
    fn take_back(&mut self) -> Option<Backlog>;
}

/// This assistant applies a backlog at once, so that a simulation can take the same steps without a thread.
impl Assistant for Vec<Backlog> {
    fn lend(&mut self, mut backlog: Backlog) {
        backlog.apply();
        self.push(backlog);
    }

    fn take_back(&mut self) -> Option<Backlog> {
        self.pop()
    }
}

impl Machine {
    /// A machine that is given none does all its work on the thread that polls it.
    pub fn employ(&mut self, assistant: Box<dyn Assistant>) {
        self.replicas.assistant = Some(assistant);
    }
}

/// Polls each replica once.
pub(super) fn poll_replicas(
    replicas: &mut BTreeMap<GroupId, Box<Replica>>,
    assistant: Option<&mut (dyn Assistant + 'static)>,
    env: &mut Env,
) {
    let Some(assistant) = assistant.filter(|_| is_worth_lending(replicas, env)) else {
        return replicas.values_mut().for_each(|replica| replica.poll(env));
    };
    let with_backlog = replicas.iter().filter(|(_, replica)| replica.backlog_bytes(1) > 0);
    for group in Vec::from_iter(with_backlog.map(|(&group, _)| group)) {
        assistant.lend(Backlog::begin_poll(replicas.remove(&group).expect("it was just seen"), env));
    }
    replicas.values_mut().for_each(|replica| replica.poll(env));
    while let Some(backlog) = assistant.take_back() {
        let replica = backlog.end_poll(env);
        replicas.insert(replica.core().state.group(), replica);
    }
}

fn is_worth_lending(replicas: &BTreeMap<GroupId, Box<Replica>>, env: &Env) -> bool {
    let enough = env.limits.apply_bytes / WORTH_LENDING_DIVISOR;
    let bytes = || replicas.values().map(|replica| replica.backlog_bytes(enough)).sum::<usize>();
    // Where cores are short the assistant would only take this thread's, or lose its own while this one waits for it.
    let has_core = !env.is_crowded && !env.health.is_cpu_contended();
    env.load.phases.present() != Phase::Messages && has_core && bytes() >= enough
}
