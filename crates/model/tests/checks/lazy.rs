//! All steps at once are too many states, so each scenario spends its budget on one kind of race.

use rightlink_model::lazy::*;
use rightlink_model::{refute, verify};
use rightlink_tree::Level;

const NONE: Budget = Budget { splits: 0, merges: 0, moves: 0, dropped_facts: 0, relays: 0, searches: 0 };
const BASE: Lazy = Lazy { keys: 3, groups: 2, top: Level(1), errands: 1, budget: NONE, flaw: None };

const POSTS: Lazy = Lazy { errands: 2, budget: Budget { splits: 3, merges: 1, moves: 1, ..NONE }, ..BASE };
const RELINKS: Lazy = Lazy { errands: 2, budget: Budget { splits: 2, moves: 2, ..NONE }, ..BASE };
const RELAYS: Lazy = Lazy { budget: Budget { splits: 3, moves: 1, relays: 2, ..NONE }, ..BASE };
const WALKS: Lazy = Lazy {
    groups: 3,
    top: Level::LEAF,
    budget: Budget { splits: 2, moves: 3, dropped_facts: 1, ..NONE },
    ..BASE
};
const CHASE: Lazy =
    Lazy { budget: Budget { splits: 2, moves: 2, dropped_facts: 1, searches: 1, ..NONE }, ..BASE };

#[test]
fn posts_race_splits_and_merges() {
    verify(POSTS, &[POST_MEETS_SPLIT, POST_OVERTAKEN]);
}

#[test]
fn relinks_race_moves() {
    verify(RELINKS, &[POST_OVERTAKEN, FORWARDED]);
}

#[test]
fn relays_are_lost_repeated_and_reordered() {
    verify(RELAYS, &[FORWARDED]);
}

#[test]
fn searches_outlive_forwarding_facts() {
    verify(WALKS, &[FORWARDED, MOVES_RIGHT, GOES_UP]);
}

#[test]
fn a_search_runs_while_the_tree_changes() {
    verify(CHASE, &[OUTRUN, MOVES_RIGHT, GOES_UP]);
}

#[test]
fn every_flaw_is_caught() {
    for (flaw, model, invariant) in [
        (Flaw::DropsRestOfPost, POSTS, PARENTS_CONVERGE),
        (Flaw::DischargesAnyVersion, POSTS, PARENTS_CONVERGE),
        (Flaw::MergeKeepsLeftVersion, POSTS, PARENTS_CONVERGE),
        (Flaw::LastPostWins, POSTS, PARENTS_CONVERGE),
        (Flaw::LastRelinkWins, RELINKS, LINKS_CONVERGE),
        (Flaw::LastRelayWins, RELAYS, COPIES_CONVERGE),
        (Flaw::ForgetsSpentLeads, WALKS, NEVER_LOOPS),
        (Flaw::NeverGoesUp, WALKS, FINDS),
        (Flaw::TrustsLinkVersion, WALKS, NEVER_LOOPS),
    ] {
        refute(Lazy { flaw: Some(flaw), ..model }, invariant);
    }
}
