//! `rightlink standby promote --without-backup`
//!
//! The standby takes over at the point that it has reached. If it was on its way to the next, it first undoes that step from the
//! point's snapshot.

use std::time::Instant;

use rightlink_census::Census;
use rightlink_client::{Client, ClusterAddress, Difference, Reason, Scan, ScanRange, SnapshotId};
use rightlink_protocol::roster::{BackupPoint, Roster, SiteChange};
use rightlink_tree::{Fences, RangeSet};
use rightlink_wire::{TableId, index_keys};
use tokio::runtime::Runtime;

use super::apply::Applier;
use super::promote::{UNCHANGED, knock};
use crate::crew::Crew;
use crate::failure::{Exit, Failure, Result, unexpected};
use crate::site::Site;
use crate::target::Target;
use crate::{divide, output, wall_clock};

pub fn promote(target: &Target, old: &ClusterAddress, runtime: &Runtime, crew: &Crew) -> Result {
    let mut site = runtime.block_on(Site::connect(target))?;
    let (own, generation) = (site.roster.cluster, site.roster.site().generation());
    let deadline = Instant::now() + crew.patience();
    let succession = loop {
        let state = site.roster.site();
        let source = state.standby().map(|it| &it.source).or(state.succession().map(|it| &it.source));
        let problem = match source {
            None => Some(format!("cluster {own} is no standby. Give --cluster the standby's address.")),
            Some(source) if old.id != Some(source.cluster) => {
                Some(format!("it follows cluster {}, so name that one.", source.cluster))
            }
            Some(_) if let Some(succession) = state.succession() => break succession.clone(),
            Some(_) if state.generation() > generation => {
                Some("the sites have changed roles since this command began.".into())
            }
            Some(_) => None,
        };
        problem.map_or(Ok(()), |problem| Err(Exit::BadInput.because(problem).and(UNCHANGED)))?;
        match step(&mut site, target, runtime, crew) {
            Ok(()) => {}
            Err(Failure { why: Reason::Overtaken, .. }) if Instant::now() < deadline => {}
            Err(failure) => return Err(failure),
        }
        runtime.block_on(site.refresh())?;
    };
    _ = runtime.block_on(site.await_turn());
    let old = &target.at(old);
    old.enter_all_tables();
    runtime.block_on(knock(old, succession.point.generation, own));
    output::line(format!(
        "Cluster {own} is the primary. It has every write that cluster {} acknowledged before {}.\nThe backup does not say so, and \
         will not stop that cluster. If the backup comes back, run this command again without --without-backup.",
        succession.source.cluster,
        wall_clock::show_exactly(succession.point.complete_to),
    ))
}

fn step(site: &mut Site, target: &Target, runtime: &Runtime, crew: &Crew) -> Result {
    let roster = site.roster.clone();
    let is_filling =
        |point: &BackupPoint| roster.target().is_some_and(|target| target.is_fill && target.point != *point);
    let Some(reached) = roster.reached().filter(|reached| !is_filling(&reached.point)) else {
        return Err(Exit::Refused
            .because("the standby is being filled, which takes the backup.")
            .and(UNCHANGED));
    };
    match roster.target() {
        None => {
            runtime.block_on(site.await_turn())?;
            runtime.block_on(site.change(SiteChange::Promote))
        }
        // A fill begins a new turn, which stops the follower's writes.
        Some(aim) if !aim.is_fill => runtime.block_on(site.change(SiteChange::Aim {
            source: roster.site().standby().expect("it has a point").source.clone(),
            point: reached.point.clone(),
            is_fill: true,
            settings: Vec::new(),
            tables: roster.tables().clone(),
        })),
        Some(_) => {
            let cuts = runtime.block_on(async {
                site.await_turn().await?;
                let fleet = target.fleet()?;
                Result::Ok(divide::cuts(&fleet, &Census::take(&fleet).await?).await)
            })?;
            let ranges = divide::divide(Vec::from_iter(Fences::all().without(&index_keys())), &cuts);
            crew.work(&ranges, async |client, keys| {
                undo(keys, reached.snapshot, client, &roster, crew).await
            })?;
            runtime.block_on(async {
                let snapshot = site.open_in_turn().await?;
                site.change(SiteChange::Reach(snapshot.id, snapshot.revision)).await
            })
        }
    }
}

/// Makes these keys as they were at the snapshot.
async fn undo(
    keys: &Fences,
    snapshot: SnapshotId,
    client: &Client,
    roster: &Roster,
    crew: &Crew<'_>,
) -> Result {
    let (Scan { from, to, .. }, applier) = (Scan::of(keys), Applier { client, turn: roster.turn(), crew });
    let mut pages = client.differences(snapshot, ScanRange { from, to, ..ScanRange::default() });
    while let Some(rows) = pages.next_page().await.map_err(|stop| Crew::failure(stop.error))? {
        let is_kept = |key| !TableId::of(key).is_some_and(|id| roster.tables().has_dropped(id));
        let changes = rows.iter().filter(|&(key, _)| is_kept(key));
        let changes = changes.map(|(key, packed)| Some((key, Difference::unpack(packed)?.then)));
        let changes: Vec<_> = changes.collect::<Option<_>>().ok_or_else(|| unexpected("a machine"))?;
        applier.apply(keys, &changes, &RangeSet::default(), false).await?;
    }
    Ok(())
}
