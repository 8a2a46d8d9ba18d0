//! Small models of the protocols that are hardest to argue about, checked in every state that they
//! can reach.
//!
//! | Model | Of | Shows that |
//! |---|---|---|
//! | [`lazy`] | splits, moves, posts, relays and searches | stale facts cost hops, never a key |
//! | [`handoff`] | moving nodes between groups | one group serves a key, and a write applies once |
//! | [`rejoin`] | a replica that cannot trust its disk | nothing committed is lost |
//! | [`recovery`] | giving up groups that have lost their majority | afterwards each key has exactly one owner |
//! | [`incarnation`] | two processes that run as one machine | only one of them counts |
//! | [`proofs`] | marks, watermarks, claims and `vouch` together | one rollback loses nothing |
//! | [`feed`] | a reader of changes, while leaves split, merge and move | its copy is exact |
//! | [`archive`] | commands that change one backup at once | it stays whole, with one history |
//!
//! A check that cannot fail shows nothing. So each model has `Flaw`s, which take out one safeguard each and
//! must be [`refute`]d, and `sometimes` properties, which name the dangerous moments and must be reached.
//! `cargo test -p rightlink-model -- --nocapture` prints the state counts and the counterexamples.

pub mod archive;
pub mod feed;
pub mod handoff;
pub mod incarnation;
pub mod lazy;
pub mod proofs;
pub mod recovery;
pub mod rejoin;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

const THREADS: usize = 4;

/// Visits every state of `model`. Panics unless all of its invariants hold and all of `moments` occur.
pub fn verify<M>(model: M, moments: &[&'static str])
where
    M: Model + Debug + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let checker =
        model.checker().threads(THREADS).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    for property in checker.model().properties() {
        if property.expectation == Expectation::Always {
            checker.assert_no_discovery(property.name);
        }
    }
    for moment in moments {
        checker.assert_any_discovery(moment);
    }
    println!("{} states: {:?}", checker.unique_state_count(), checker.model());
}

/// Panics unless some run of `model` breaks `invariant`.
pub fn refute<M>(model: M, invariant: &'static str)
where
    M: Model + Debug + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    assert_eq!(model.property(invariant).expectation, Expectation::Always);
    let broken = HasDiscoveries::AnyOf([invariant].into());
    let checker = model.checker().threads(THREADS).finish_when(broken).spawn_bfs().join();
    let steps = checker.assert_any_discovery(invariant).into_actions();
    println!("not \"{invariant}\": {:?}\n    {steps:?}", checker.model());
}
