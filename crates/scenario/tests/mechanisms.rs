//! Proof that searches depend on each part of the tree: with that part switched off, its script fails.

use rightlink_scenario::{Flop, Script};
use rightlink_sim::world::Detail;

/// Plays the script with `mechanism` held from the start, and returns the command at which it fell short.
fn shortfall_without(mechanism: &str, name: &str) -> String {
    let script = Script::all().unwrap().into_iter().find(|script| script.name == name).unwrap();
    match script.beginning_with(&format!("hold {mechanism}")).play(0, Detail::Nothing).result {
        Err((place, Flop::Unreached(_))) => place.rsplit(": ").next().unwrap().to_owned(),
        other => panic!("it should cost hops and nothing else, but ended with {other:?}"),
    }
}

#[test]
fn without_right_links_a_search_needs_a_survey() {
    assert_eq!(shortfall_without("right-links", "tree-needs-right-links"), "expect surveys = 0");
}

#[test]
fn without_posts_a_search_needs_a_survey() {
    assert_eq!(shortfall_without("posts", "tree-needs-posts"), "expect surveys = 0");
}

#[test]
fn without_forwarding_facts_a_search_needs_a_survey() {
    assert_eq!(shortfall_without("forwarding", "tree-needs-forwarding-facts"), "expect surveys = 0");
}

#[test]
fn without_relays_a_search_is_misled() {
    assert_eq!(shortfall_without("relays", "tree-needs-relays"), "expect moves-followed = 0");
}
