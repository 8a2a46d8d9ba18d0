//! Chores go by the applied state, so they must not propose again what a slow group has yet to apply (bug 660).

use std::time::Duration;

use rightlink_wire::{Op, Outcome, Write, scan_key};

use super::trio::{FIRST_TIME_OF_DAY, GROUP, Trio};
use crate::Retention;
use crate::admin::{AdminRequest, Chore, Setting};
use crate::base::raft::Kind;

#[test]
fn expiry_proposes_nothing_more_until_its_last_commands_are_applied() {
    let mut trio = Trio::new();
    let [leader, ..] = trio.roles();
    let hold_moves =
        |trio: &mut Trio, span| trio.ask(leader, &AdminRequest::Hold(Chore::Moves, span)).unwrap();
    hold_moves(&mut trio, Duration::from_secs(3600));
    let key = scan_key(17, FIRST_TIME_OF_DAY.0, b"P").into();
    let put = Op::Write { id: None, write: Write::Put { key, value: "scanned".into() } };
    assert_eq!(trio.call(leader, put), Outcome::Written);
    let retention =
        Retention::new(Duration::from_secs(1), "17".parse().unwrap(), trio.machine(leader).env.clocks());
    trio.ask(leader, &AdminRequest::Set(Setting::Retention(Some(retention)))).unwrap();
    trio.run_ms(3000);

    // A pass is due every 200 ms, and nothing is committed meanwhile.
    let before = trio.last_logged(leader).index;
    trio.hold(|packet| packet.is(Kind::AppendReply));
    hold_moves(&mut trio, Duration::ZERO);
    trio.run_ms(1500);
    trio.hold(|_| false);
    trio.run_ms(1000);
    let state = &trio.machine(leader).replicas.get(GROUP).unwrap().core().state;
    assert_eq!(state.nodes.total().records, 0);
    assert_eq!(trio.last_logged(leader).index.0 - before.0, 1);
}
