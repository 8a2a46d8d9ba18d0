//! Commands that are given the address of a machine with a roster from before an upgrade.

use rightlink_protocol::admin::AdminReply;
use rightlink_protocol::roster::{Applicant, Roster, Settings};
use rightlink_protocol::{Format, Start, codec};
use rightlink_wire::{Outcome, Response};

use crate::late_writes::start_relay;
use crate::support::*;

#[tokio::test]
async fn a_stale_first_roster_keeps_no_restore_out_of_the_audit_trail() {
    let (cluster, place) = (Cluster::up(1, ""), tempfile::tempdir().unwrap());
    let backup = place.path().join("backup").display().to_string();
    for command in ["put key value", &format!("backup {backup}"), "delete key"] {
        cluster.run(command).succeeds();
    }
    let stale_seed = || {
        let set_back = move |response: &mut Response| {
            if let Outcome::Admin(reply) = &mut response.outcome
                && let Ok(AdminReply::Roster(mut roster)) = codec::decode(reply)
            {
                let founder = Applicant { address: "m1".into(), zone: String::new(), start: Start(1) };
                let old =
                    Roster::found_in(Format::OLDEST_SERVED, roster.cluster, Settings::default(), &[founder]);
                (roster.edition, roster.ext) = (0, old.ext);
                *reply = codec::encode(&AdminReply::Roster(roster)).into();
            }
        };
        start_relay(cluster.local.address(0), |_| true, set_back)
    };
    cluster.run(&format!("restore {backup} --merge --cluster {}", stale_seed())).succeeds();
    assert!(cluster.run(&format!("audit --cluster {}", stale_seed())).succeeds().contains(" restore "));
}
