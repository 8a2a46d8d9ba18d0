//! How a deadline that was reckoned by one run's clock is passed on to another.

use rightlink_tree::GroupId;
use rightlink_wire::{Reading, Run, Stamp};

use crate::Time;
use crate::base::deadline::{ClockSamples, Destination};
use crate::client::connections::Peer;

const FIRST: Destination<Peer> = (Peer(0), None);
const OTHER: Destination<Peer> = (Peer(1), None);

fn at(millis: u64) -> Time {
    Time::from_micros(1000 * millis)
}

fn reading(run: u64, stamp: u64) -> Reading {
    Reading { stamp: Stamp(stamp), run: Run(run) }
}

/// Returns the samples of a router which heard at time 0 that run 1 showed 10,000.
fn clocks() -> ClockSamples<Peer> {
    let mut clocks = ClockSamples::default();
    clocks.hear(at(0), reading(1, 10_000), Some((FIRST, at(0))));
    clocks
}

#[test]
fn each_shard_of_a_node_is_given_deadlines_of_its_own_run() {
    let (mut clocks, shard) = (clocks(), (FIRST.0, Some(GroupId(7))));
    clocks.hear(at(0), reading(2, 10_000), Some((shard, at(0))));
    assert_eq!(clocks.restate(at(5), reading(1, 15_000), shard), reading(2, 14_997));
    assert_eq!(clocks.restate(at(5), reading(2, 15_000), FIRST), reading(1, 14_997));
    assert!(clocks.is_ahead(at(5), reading(1, 15_000), shard));
}

#[test]
fn a_deadline_from_before_a_leap_of_the_clock_is_not_ahead() {
    let (mut clocks, deadline) = (clocks(), reading(1, 15_000));
    clocks.hear(at(1000), reading(2, 1 << 30), Some((OTHER, at(1000))));
    assert!(clocks.is_ahead(at(1000), deadline, FIRST) && !clocks.is_ahead(at(1000), deadline, OTHER));
}

/// A proxy is paused while every machine loses power, and then reads an answer from before.
#[test]
fn an_answer_that_was_held_up_revives_no_deadline() {
    let mut clocks = clocks();
    clocks.hear(at(9000), reading(1, 10_010), Some((FIRST, at(10))));
    clocks.hear(at(9000), reading(2, 3000), Some((OTHER, at(9000))));
    assert!(clocks.restate(at(9000), reading(1, 15_000), OTHER).stamp < Stamp(3000));
}

/// Run 1 is 50 ms away, and run 2 is close by and lags it by that much. The caller had its stamp from beside run 1.
#[test]
fn frequent_answers_from_afar_do_not_hide_that_a_clock_is_ahead() {
    let mut clocks = ClockSamples::default();
    for sent in (0..1_000_000).step_by(400).map(Time::from_micros) {
        let stamp = reading(1, 10_050 + sent.as_micros() / 1000);
        clocks.hear(sent + (at(100) - at(0)), stamp, Some((FIRST, sent)));
    }
    clocks.hear(at(1100), reading(2, 11_050), Some((OTHER, at(1100))));
    assert!(clocks.restate(at(1100), reading(1, 15_000), OTHER).stamp <= Stamp(14_950));
}

#[test]
fn the_stamp_to_hand_out_is_not_from_before_the_latest_request() {
    let mut clocks = clocks();
    clocks.hear(at(100), reading(2, 10_050), Some((OTHER, at(99))));
    clocks.hear(at(100), reading(1, 10_050), Some((FIRST, at(0))));
    assert_eq!(clocks.latest(), Some(reading(2, 10_050)));
}

/// The router is suspended for seven seconds, during which the machines reboot and their clock goes back.
#[test]
fn a_router_that_was_suspended_restates_no_deadline_by_what_it_knew_before() {
    let (mut clocks, lapsed) = (clocks(), reading(1, 15_000));
    clocks.handle_gap(at(100));
    clocks.hear(at(7100), reading(1, 10_050), Some((FIRST, at(50))));
    clocks.hear(at(7110), reading(2, 9_000), Some((OTHER, at(7105))));
    assert_eq!(clocks.restate(at(7110), lapsed, OTHER), lapsed);
}
