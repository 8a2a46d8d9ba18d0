//! `status` at an address that leads into a cluster whose machines cannot be reached at their own.

use rightlink_protocol::admin::AdminReply;
use rightlink_protocol::codec;
use rightlink_wire::{Outcome, Response};

use crate::late_writes::start_relay;
use crate::support::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_claims_only_the_outages_that_it_has_seen() {
    let cluster = Cluster::up(3, "--shards 1");
    let (proxy, closed) = (cluster.proxy(0, None).await, cluster.local.address(3));
    // The roster that passes through it lists the machines at a port of this test on which nothing listens.
    let front_of = |address: &str| {
        let closed = closed.clone();
        let hide_machines = move |response: &mut Response| {
            if let Outcome::Admin(reply) = &response.outcome
                && let Ok(AdminReply::Roster(mut roster)) = codec::decode(reply)
            {
                roster.machines.values_mut().for_each(|entry| entry.address = closed[..].into());
                response.outcome = AdminReply::Roster(roster).into();
            }
        };
        format!("status --cluster {}", start_relay(address.into(), |_| true, hide_machines))
    };
    let (of_machine, of_proxy) = (front_of(&cluster.local.address(0)), front_of(proxy.address()));
    for (status, seen) in
        [(&of_machine, "6 of 6 groups seen serving"), (&of_proxy, "no group could be tried")]
    {
        let (text, json) = (cluster.run(status).succeeds(), cluster.run(&format!("{status} --json")).json());
        assert!(!text.contains("refuse") && !text.contains("DOWN"), "{text}");
        assert!(
            text.contains(seen) && text.contains("cannot reach any machine at its own address"),
            "{text}"
        );
        assert!(json["groups_unavailable"] == 0 && json["groups_under_replicated"] == 0, "{json}");
    }

    cluster.local.kill(&[1, 2]).unwrap();
    until("the outage is reported", || {
        cluster.run(&format!("{of_machine} --json")).json()["groups_unavailable"] == 6
    })
    .await;
}
