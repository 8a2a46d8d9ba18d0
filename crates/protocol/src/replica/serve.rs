//! How a leader answers: from its nodes if the key is here, and with the best lead that it has if not.

use rightlink_tree::{Fact, Fences, Level, Point, VISITS, Version, Visit, prefetch_bytes};
use rightlink_wire::{AtSnapshot, Changes, Keys, Op, Outcome, Receipt, Sweep};

use super::Core;
use crate::Index;
use crate::admin::Chore;
use crate::env::{Context, Env, Network};
use crate::message::query::{Answer, Ask, Found, Origin, Query};
use crate::ops::identity::recover;
use crate::ops::index::hide::{self, Hidden};
use crate::ops::records::at_snapshot::View;
use crate::ops::records::read::{Miss, Reader};
use crate::ops::records::removals;
use crate::ops::records::tail::Tail;
use crate::ops::records::{at_snapshot, changes, summary, sweep};
use crate::state::GroupState;

/// Calls `read` on each of the reads, a few dozen at a time, with their leaves fetched side by side.
pub fn each_read(reads: Vec<Query>, core: &mut Core, mut read: impl FnMut(Query, &mut Core)) {
    let mut reads = reads.into_iter();
    while reads.len() > 0 {
        prefetch(reads.as_slice(), core);
        reads.by_ref().take(VISITS).for_each(|query| read(query, core));
    }
}

/// Fetches the leaves of the first few reads side by side, and the next few reads themselves.
pub fn prefetch<'a>(reads: impl IntoIterator<Item = &'a Query>, core: &mut Core) {
    let mut reads = reads.into_iter();
    let first = reads.by_ref().take(VISITS).inspect(|query| query.prefetch());
    core.state.nodes.prefetch(first.filter_map(visit).inspect(|(key, _)| prefetch_bytes(key)));
    reads.take(VISITS).for_each(|query| query.prefetch());
}

fn visit(query: &Query) -> Option<(&[u8], Visit)> {
    match &query.ask {
        Ask::Op(Op::Get { key } | Op::Lookup { key }) => Some((key, Visit::Read(1))),
        Ask::Op(Op::Scan(scan)) if scan.reverse => Some((scan.to.as_ref()?, Visit::Read(1))),
        Ask::Op(Op::Scan(scan)) => Some((&scan.from, Visit::Read(scan.max_rows.max(1) as usize))),
        _ => None,
    }
}

/// Serves a read whose round has been confirmed.
pub fn read(query: &Query, patient: bool, state: &mut GroupState, env: &mut Env) -> Result<Outcome, Miss> {
    if let Some(listing) = query.ask.listing() {
        return recover::list(listing, false, state, env).map_err(Miss::Unread);
    }
    let Ask::Op(op) = &query.ask else { return Err(Miss::Elsewhere) };
    read_for_client(op, patient, state, env)
}

#[inline]
pub fn read_for_client(
    op: &Op,
    patient: bool,
    state: &mut GroupState,
    env: &mut Env,
) -> Result<Outcome, Miss> {
    let (snapshot, op) = if let Op::AtSnapshot(read) = op { (Some(read), &read.op) } else { (None, op) };
    let read_op = |op: &Op, patient, state: &mut GroupState, env: &mut Env| match snapshot {
        None => read_op(op, patient, state, env),
        Some(read) => at_snapshot::read(read, op, patient, state, env),
    };
    let extent = hide::extent_for(op.declaration().keys, state)?;
    let Some((hidden, extent)) = extent.and_then(|extent| Some((hide::read(op)?, extent))) else {
        return read_op(op, patient, state, env);
    };
    let outcome = match hidden {
        Hidden::Narrowed(op) => read_op(&op, patient, state, env)?,
        Hidden::Answered(outcome) => outcome,
    };
    Ok(hide::lead_on(outcome, op, &extent))
}

#[inline]
#[deny(clippy::wildcard_enum_match_arm)]
fn read_op(op: &Op, patient: bool, state: &mut GroupState, env: &mut Env) -> Result<Outcome, Miss> {
    let mut reader = Reader::of(state, env);
    match op {
        Op::Get { key } => reader.get(key),
        Op::Lookup { key } => reader.lookup(key),
        Op::Scan(scan) => reader.scan(scan, patient),
        Op::Summary(request) => summary::read(request, patient, reader.nodes, reader.pages),
        Op::Locate { key } if reader.nodes.serves(Level::LEAF, Point::At(key)) => {
            Ok(Outcome::Located { path: Vec::new() })
        }
        Op::Locate { .. } => Err(Miss::Elsewhere),
        // These are served by `changes` or `at_snapshot`, by the log, or by the machine that takes them.
        Op::Changes(_)
        | Op::Write { .. }
        | Op::Admin(_)
        | Op::Ping
        | Op::Where(_)
        | Op::Snapshots(_)
        | Op::Sweep(_)
        | Op::AtSnapshot(_) => Err(Miss::Elsewhere),
    }
}

/// Serves a confirmed request for changes, which only a leader does. At a `snapshot`, it has only those up to that.
pub fn changes(
    request: &Changes,
    snapshot: Option<&AtSnapshot>,
    patient: bool,
    tail: &mut Tail,
    state: &mut GroupState,
    env: &mut Env,
) -> Result<Outcome, Miss> {
    let source = changes::Source::of(state, &env.roster);
    let keys = Keys::Range { from: &request.scan.from, to: request.scan.to.as_ref(), reverse: false };
    let hidden = hide::extent_for(keys, state)?.and_then(|extent| hide::changes(request, source, &extent));
    let (request, end) = match &hidden {
        Some(Hidden::Answered(Outcome::Changes(page))) => {
            let mut page = page.clone();
            removals::explain(&mut page, request, source.last_revision, false, &state.ledger);
            return Ok(Outcome::Changes(page));
        }
        Some(Hidden::Answered(outcome)) => return Ok(outcome.clone()),
        Some(Hidden::Narrowed(narrowed)) => (narrowed, narrowed.scan.to.clone()),
        None => (request, None),
    };
    let view = snapshot.map(|read| View::of(read, Point::At(&request.scan.from), state, env)).transpose()?;
    let view = match view.transpose() {
        Ok(view) => view,
        Err(refusal) => return Ok(refusal),
    };
    let narrowed = view.as_ref().and_then(|view| view.narrow(request));
    let (request, end) =
        narrowed.as_ref().map_or((request, end), |narrowed| (narrowed, narrowed.scan.to.clone()));
    let up_to = view.as_ref().map_or(source.last_revision, |view| view.revision());
    let recent = tail.read(request, source, up_to, &state.nodes, env.now);
    let is_from_tail = recent.is_some();
    let mut outcome = match recent {
        Some(page) => Outcome::Changes(Box::new(page)),
        None => {
            let reader = &mut Reader::of_nodes(&mut state.nodes, env);
            reader.view = view;
            changes::read(request, source, patient, &state.ledger.ext.removals, reader)?
        }
    };
    if let Outcome::Changes(page) = &mut outcome {
        page.end = page.end.take().or(end);
        if snapshot.is_some() {
            page.next_revision = up_to.next();
        }
        removals::explain(page, request, up_to, is_from_tail, &state.ledger);
    }
    Ok(outcome)
}

/// Serves a confirmed sweep, which only a leader does. The group has applied its log up to `applied`.
pub fn sweep(
    request: &Sweep,
    applied: Index,
    patient: bool,
    tail: &mut Tail,
    state: &mut GroupState,
    env: &mut Env,
) -> Result<Outcome, Miss> {
    if let Some((watch, (asked, _))) = request.watch.zip(request.read.changes()) {
        return Ok(sweep::activity(asked, watch, applied, state, env));
    }
    sweep::pages(request, state, |read, state| match read.changes() {
        Some((asked, snapshot)) => changes(asked, snapshot, patient, tail, state, env),
        None => read_for_client(read, patient, state, env),
    })
}

/// Answers with `outcome`, and with the facts that spare the asker its next search.
#[inline]
pub fn finish(
    query: Query,
    outcome: Outcome,
    receipt: Option<Receipt>,
    state: &GroupState,
    env: &mut Network,
) {
    match query.asker {
        Origin::Client { client, id, knows_route: true, .. } => env.reply_with(client, id, outcome, receipt),
        _ => finish_with_route(query, outcome, receipt, state, env),
    }
}

#[inline(never)]
fn finish_with_route(
    query: Query,
    outcome: Outcome,
    receipt: Option<Receipt>,
    state: &GroupState,
    env: &mut Network,
) {
    let found = query.ask.place().and_then(|(level, point)| {
        let leaf = state.nodes.serving(level, point)?.header.fact(state.group());
        Some(Box::new(Found { leaf, extent: state.nodes.extent(level, point)? }))
    });
    env.answer(query, Answer::served(outcome, found, receipt));
}

/// One step down the tree, from an interior node that this group serves.
pub fn descend(level: Level, point: Point<'_>, state: &GroupState) -> Answer {
    let Some(node) = state.nodes.serving(level, point) else { return Answer::NotHere };
    let child = node.children().and_then(|children| children.run_around(point));
    Answer::Child(child.into_iter().chain([node.header.fact(state.group())]).collect())
}

/// Rule 4: where a search should go for a point that this group does not serve.
pub fn redirect(
    level: Level,
    point: Point<'_>,
    followed: Option<&Fact>,
    expected: bool,
    state: &GroupState,
    env: &Context,
) -> Answer {
    match state.ledger.handoffs.forwarding(level, point).filter(|_| !env.is_held(Chore::Forwarding)) {
        Some(fact) if followed.is_none_or(|followed| followed.version < fact.version) => {
            Answer::Moved(fact.clone())
        }
        _ if expected => Answer::NotYet,
        // The search knows of a later move than the last one from here, so that move leads back here. But its giver may
        // have died, so the search decides how long to wait for it, as it does for a node that was never here.
        Some(_) => Answer::NotHere,
        None => followed
            .filter(|_| !env.is_held(Chore::RightLinks))
            .and_then(|followed| right_link(point, followed, state))
            .map_or(Answer::NotHere, Answer::Right),
    }
}

/// The link out of the rightmost node of the followed run that is still here.
fn right_link(point: Point<'_>, followed: &Fact, state: &GroupState) -> Option<Fact> {
    let part = state
        .nodes
        .nearest_left(followed.level, point)
        .filter(|node| node.fences().overlaps(&followed.fences))?;
    let (link, low) = (part.header.right?, part.fences().high.key()?.clone());
    let fences = Fences { low, high: followed.fences.high.clone() };
    // The link's version is that of the next node, which may not reach `point`. Compared with a forwarding
    // fact for `point`, it could pass for news of a move that never comes.
    Some(Fact { level: followed.level, fences, version: Version::default(), group: link.group })
}
