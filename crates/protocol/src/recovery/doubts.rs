//! Having the survivors apply the ends of their logs, whose conditional writes may have been confirmed or may have failed.

use std::slice;

use rightlink_tree::{GroupId, Key};
use rightlink_wire::Address;

use super::link::{Attempt, Call, Link, unexpected};
use super::{Doubt, Doubtful, Progress, RecoveryReply, RecoveryRequest};
use crate::admin::AdminReply;

/// Reports each key that such a write would change, and fails if there is one and the operator has given no `word`.
pub async fn settle(link: &Link, survivors: &[(Address, GroupId)], word: Option<Doubtful>) -> Attempt<()> {
    let (mut keys, mut calls) = (0, Vec::new());
    for (machine, group) in survivors {
        let (to, mut next) = (slice::from_ref(machine), Some(Key::first()));
        let (mut choice, mut saves) = (Doubtful::Keep, false);
        while let Some(from) = next {
            let reply = link.call(Call::new(to, RecoveryRequest::Doubts(*group, from))).await?;
            let AdminReply::Recovery(RecoveryReply::Doubts { doubts, next: rest }) = reply else {
                return unexpected();
            };
            (keys, next) = (keys + doubts.len(), rest);
            if !doubts.is_empty() {
                choice = word.unwrap_or(choice);
                let gives_up_a_value = |Doubt { written, before, .. }: &Doubt| {
                    if choice == Doubtful::Keep { before } else { written }.is_some()
                };
                saves |= doubts.iter().any(gives_up_a_value);
                link.tell(Progress::InDoubt(doubts)).await;
            }
        }
        calls.push(Call::new(to, RecoveryRequest::Settle { group: *group, word: choice, saves }));
    }
    if keys > 0 && word.is_none() {
        return Err("the conditional writes that are listed above may have been confirmed, or their authors may have been told \
            that they failed. No key of the lost groups is served until you add `--doubtful keep` to the command, which makes those \
            writes, or `--doubtful drop`, which leaves them out"
            .into());
    }
    link.insist(&calls).await?;
    if let Some(word) = word.filter(|_| keys > 0) {
        link.tell(Progress::Settled { keys: keys as u64, word }).await;
    }
    Ok(())
}
