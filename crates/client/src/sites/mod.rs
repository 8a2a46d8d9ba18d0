//! Keeping to the primary, for a client whose address names two sites.
//!
//! Each of its requests states the greatest generation that it has seen, and any cluster but a primary of at least that generation
//! refuses it. So a [survey](SiteFinder::survey) only finds the way, and no answer depends on it.

mod switch;

use std::cmp::Reverse;
use std::time::Duration;

use futures_util::future::{join_all, select_ok};
use rightlink_access::Credentials;
use rightlink_core::admin::{AdminReply, AdminRequest};
use rightlink_core::codec;
use rightlink_core::roster::SiteStatus;
use rightlink_wire::{Address, Op, Outcome, Request};

pub(crate) use self::switch::{Again, Switch};
use crate::connection::Connection;
use crate::{Binding, Client, ClusterAddress, Error};

/// How long a site has to say what it is.
const PATIENCE: Duration = Duration::from_secs(1);
/// The site that is in use has less, once another claims its place. It has most likely gone.
const LAST_WORD: Duration = Duration::from_millis(350);
/// A site's next host is asked when the one before has been silent for so long.
const STAGGER: Duration = Duration::from_millis(150);

/// Knows which of an address's sites is the primary.
#[doc(hidden)]
#[derive(Clone, Debug)]
pub struct SiteFinder {
    sites: Vec<ClusterAddress>,
    tls: Option<Credentials>,
    current: usize,
    generation: u16,
    /// Whether the current site has said that it is the primary, and nothing has cast doubt on that since.
    is_confirmed: bool,
}

impl SiteFinder {
    pub fn new(address: &ClusterAddress, tls: Option<Credentials>) -> SiteFinder {
        SiteFinder { sites: address.sites(), tls, current: 0, generation: 1, is_confirmed: false }
    }

    /// Returns the primary as far as is known, which at first is the first site.
    pub fn site(&self) -> &ClusterAddress {
        &self.sites[self.current]
    }

    /// Asks the sites, and returns whether it has turned to another.
    pub async fn survey(&mut self) -> bool {
        let (current, is_confirmed) = (self.current, self.is_confirmed);
        // A site that is in trouble is spared the handshakes of all its clients.
        let ask = |index| {
            let asked = (index != current || !is_confirmed).then(|| self.ask(index, PATIENCE));
            async move { asked?.await }
        };
        let mut answers = join_all((0..self.sites.len()).map(ask)).await;
        if is_confirmed && self.choose(&answers).is_some() {
            answers[current] = self.ask(current, LAST_WORD).await;
        }
        match self.choose(&answers) {
            // A site that cannot be heard is left only for a later generation.
            Some((index, generation))
                if index == current || generation > self.generation || !is_confirmed =>
            {
                (self.current, self.generation, self.is_confirmed) = (index, generation, true);
            }
            _ => {}
        }
        self.current != current
    }

    /// Returns the site that is the primary by these answers, and its generation.
    fn choose(&self, answers: &[Option<SiteStatus>]) -> Option<(usize, u16)> {
        // A new cluster calls itself a primary of the first generation until it has been made a standby.
        let is_first_a_standby = answers[0].is_some_and(|first| first.is_standby);
        let claims = answers.iter().enumerate().filter_map(|(index, answer)| {
            let generation = answer.filter(|answer| answer.is_primary)?.generation;
            let is_proven = generation > 1 || index == 0 || index == self.current || is_first_a_standby;
            (is_proven && generation >= self.generation).then_some((index, generation))
        });
        claims.max_by_key(|&(index, generation)| (generation, index == self.current, Reverse(index)))
    }

    async fn ask(&self, index: usize, patience: Duration) -> Option<SiteStatus> {
        let ClusterAddress { id, hosts, .. } = &self.sites[index];
        let (binding, first) = (&Binding::to((*id)?), getrandom::u32().unwrap_or(0) as usize);
        let attempts = (0..hosts.len()).map(|turn| {
            let host = &hosts[(first + turn) % hosts.len()];
            Box::pin(async move {
                tokio::time::sleep(STAGGER * turn as u32).await;
                status_at(host, binding, self.tls.as_ref()).await.ok_or(())
            })
        });
        Some(tokio::time::timeout(patience, select_ok(attempts)).await.ok()?.ok()?.0)
    }
}

async fn status_at(host: &Address, binding: &Binding, tls: Option<&Credentials>) -> Option<SiteStatus> {
    let mut connection = Connection::open(host, binding, tls).await.ok()?;
    let response = connection.call(&Request::new(1, Op::from(&AdminRequest::Site))).await.ok()?;
    let Outcome::Admin(reply) = response.outcome else { return None };
    if let Ok(AdminReply::Site(status)) = codec::decode(&reply) { Some(status) } else { None }
}

impl Client {
    /// Makes an operator's request that any machine can serve, and that does no harm if several do. It exists for `rightlink standby`.
    #[doc(hidden)]
    pub async fn ask_any(&self, request: &AdminRequest) -> Result<Outcome, Error> {
        Ok(self.call(Op::from(request)).await?.outcome)
    }

    /// Makes one of a standby's writes. It exists for `rightlink standby`.
    #[doc(hidden)]
    pub async fn mirror(&self, mirror: rightlink_wire::Mirror) -> Result<Outcome, Error> {
        let write = rightlink_wire::Write::Mirror(Box::new(mirror));
        Ok(self.call(Op::Write { id: None, write }).await?.outcome)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STANDBY: Option<SiteStatus> =
        Some(SiteStatus { generation: 1, is_primary: false, is_standby: true });

    fn primary(generation: u16) -> Option<SiteStatus> {
        Some(SiteStatus { generation, is_primary: true, is_standby: false })
    }

    #[test]
    fn neither_a_blank_cluster_nor_an_earlier_generation_is_chosen() {
        let finder = SiteFinder::new(&"000000000000000a@a:1+000000000000000b@b:1".parse().unwrap(), None);
        assert_eq!(finder.choose(&[None, primary(1)]), None);
        assert_eq!(finder.choose(&[primary(1), primary(1)]), Some((0, 1)));
        assert_eq!(finder.choose(&[STANDBY, primary(1)]), Some((1, 1)));
        assert_eq!(finder.choose(&[primary(1), primary(2)]), Some((1, 2)));
        let moved = SiteFinder { current: 1, generation: 2, ..finder };
        assert_eq!(moved.choose(&[primary(1), None]), None);
        assert_eq!(moved.choose(&[primary(3), primary(2)]), Some((0, 3)));
    }
}
