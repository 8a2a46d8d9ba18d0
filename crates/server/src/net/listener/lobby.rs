//! Connections that have not yet said who they are. All that is known of one is its address, so that is by
//! what they share the room and take turns: a flood from one address gets in its own way first.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr};
use std::time::{Duration, Instant};

use mio::Token;

/// A caller with less than this until its deadline has waited for half as long as a client does.
const TIME_TO_SPARE: Duration = Duration::from_secs(3);

/// Returns the address under which a caller is counted. A host can take any IPv6 address in its /64, so all of
/// those count as one.
pub fn source_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

pub struct Lobby<T> {
    /// Tokens ascend, so the first is the oldest.
    strangers: BTreeMap<Token, Entry<T>>,
    sources: HashMap<IpAddr, Source>,
    by_size: BTreeSet<(usize, IpAddr)>,
    /// The sources that have someone in line, the next first.
    turns: VecDeque<IpAddr>,
}

struct Entry<T> {
    stranger: T,
    source: IpAddr,
    deadline: Instant,
    had_turn: bool,
}

#[derive(Default)]
struct Source {
    present: BTreeSet<Token>,
    /// Those who have had a turn go first, so that what was begun is finished. Of the others the oldest does, unless
    /// it is about to give up. The line is then so long that serving it in order would get nobody in, and the newest goes first.
    in_line: BTreeSet<(bool, Token)>,
    is_in_turns: bool,
}

impl<T> Lobby<T> {
    pub fn new() -> Lobby<T> {
        let (strangers, sources, by_size, turns) = Default::default();
        Lobby { strangers, sources, by_size, turns }
    }

    pub fn len(&self) -> usize {
        self.strangers.len()
    }

    pub fn insert(&mut self, token: Token, source: IpAddr, deadline: Instant, stranger: T) {
        self.strangers.insert(token, Entry { stranger, source, deadline, had_turn: false });
        self.edit(source, |source| source.present.insert(token));
    }

    pub fn get_mut(&mut self, token: Token) -> Option<&mut T> {
        self.strangers.get_mut(&token).map(|entry| &mut entry.stranger)
    }

    pub fn remove(&mut self, token: Token) -> Option<(T, IpAddr)> {
        let Entry { stranger, source, had_turn, .. } = self.strangers.remove(&token)?;
        self.edit(source, |source| source.in_line.remove(&(had_turn, token)) | source.present.remove(&token));
        Some((stranger, source))
    }

    /// The oldest stranger, and when its time is up.
    pub fn oldest(&self) -> Option<(Token, Instant)> {
        self.strangers.first_key_value().map(|(&token, entry)| (token, entry.deadline))
    }

    /// Whom to turn out if there is no room: the oldest from the address that has the most.
    pub fn least_welcome(&self) -> Option<Token> {
        self.sources[&self.by_size.last()?.1].present.first().copied()
    }

    /// The stranger, if it is still here, waits for work that is scarce.
    pub fn line_up(&mut self, token: Token) {
        let Some(&Entry { source: address, had_turn, .. }) = self.strangers.get(&token) else { return };
        let was_waiting = self.edit(address, |source| {
            source.in_line.insert((had_turn, token));
            std::mem::replace(&mut source.is_in_turns, true)
        });
        if !was_waiting {
            self.turns.push_back(address);
        }
    }

    /// One from each address in turn.
    pub fn next_in_line(&mut self, now: Instant) -> Option<Token> {
        loop {
            let address = self.turns.pop_front()?;
            let line = &self.sources[&address].in_line;
            let oldest = line.first().copied().filter(|(_, token)| {
                self.strangers[token].deadline >= now + TIME_TO_SPARE
                    && !line.last().is_some_and(|last| last.0)
            });
            let next = self.edit(address, |source| {
                source.is_in_turns = !source.in_line.is_empty();
                oldest.and_then(|oldest| source.in_line.take(&oldest)).or_else(|| source.in_line.pop_last())
            });
            if let Some((_, token)) = next {
                self.turns.push_back(address);
                self.strangers.entry(token).and_modify(|entry| entry.had_turn = true);
                return Some(token);
            }
        }
    }

    fn edit<R>(&mut self, address: IpAddr, change: impl FnOnce(&mut Source) -> R) -> R {
        let source = self.sources.entry(address).or_default();
        self.by_size.remove(&(source.present.len(), address));
        let result = change(source);
        if !source.present.is_empty() {
            self.by_size.insert((source.present.len(), address));
        } else if !source.is_in_turns {
            self.sources.remove(&address);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_cannot_pass_for_many_by_changing_its_ipv6_address() {
        let source = |text: &str| source_of(text.parse().unwrap());
        assert_eq!(source("2001:db8:0:1::1"), source("2001:db8:0:1:ffff::2"));
        assert_ne!(source("2001:db8:0:1::1"), source("2001:db8:0:2::1"));
        assert_ne!(source("::ffff:10.0.0.1"), source("::ffff:10.0.0.2"));
    }

    #[test]
    fn a_line_is_served_in_order_until_its_first_is_about_to_give_up() {
        let (mut lobby, now, source) = (Lobby::new(), Instant::now(), IpAddr::from([10, 0, 0, 1]));
        for number in 0..10 {
            lobby.insert(Token(number), source, now + Duration::from_secs(5), ());
            lobby.line_up(Token(number));
        }
        let mut next_after = |seconds| lobby.next_in_line(now + Duration::from_secs(seconds)).unwrap().0;
        assert_eq!([0, 1, 3, 3].map(&mut next_after), [0, 1, 9, 8]);
        lobby.line_up(Token(9));
        assert_eq!(lobby.next_in_line(now), Some(Token(9)), "what was begun comes first");
    }

    #[test]
    fn a_crowd_from_one_address_is_turned_out_first_and_served_no_faster() {
        let (mut lobby, now) = (Lobby::new(), Instant::now());
        let (honest, flood) = (IpAddr::from([10, 0, 0, 1]), IpAddr::from([10, 0, 0, 2]));
        for number in 0..100 {
            lobby.insert(Token(number), if number % 99 == 0 { honest } else { flood }, now, ());
            lobby.line_up(Token(number));
        }
        assert_eq!(lobby.least_welcome(), Some(Token(1)));
        lobby.remove(Token(1));
        assert_eq!([(); 5].map(|()| lobby.next_in_line(now).unwrap().0), [99, 98, 0, 97, 96]);
        lobby.line_up(Token(97));
        lobby.insert(Token(100), flood, now, ());
        lobby.line_up(Token(100));
        assert_eq!(lobby.next_in_line(now), Some(Token(97)), "what was begun comes first");

        (0..=100).for_each(|number| _ = lobby.remove(Token(number)));
        assert_eq!((lobby.next_in_line(now), lobby.least_welcome(), lobby.sources.len()), (None, None, 0));
    }
}
