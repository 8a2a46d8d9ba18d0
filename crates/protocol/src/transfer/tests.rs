//! One sender and one receiver, joined by a model of a link.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_tree::GroupId;

use super::{Decoder, PIECES_PER_WINDOW, Piece, Pull, Receiver, Sender};
use crate::Time;
use crate::state::Incoming;

const MILLISECOND: Duration = Duration::from_millis(1);
const PIECE_BYTES: usize = 128 << 10;

/// Pieces queue for the link's bandwidth. Pulls are too small to.
#[derive(Clone, Copy)]
struct Link {
    bytes_per_millisecond: usize,
    one_way: Duration,
    /// The chance that a message is lost, and the chance that it comes again later.
    mishaps: f64,
    /// The sender holds each window back for this long after the last, as its throttle may.
    rest: Duration,
}

enum Packet {
    Pull(Pull),
    Piece(Piece),
}

#[derive(Default)]
struct Outcome {
    items: Vec<Bytes>,
    bytes_sent: usize,
    largest_piece: usize,
    largest_window: usize,
    longest_queue: Duration,
    /// The most by which the sender's reading of items ran ahead of the receiver.
    most_bytes_ahead: usize,
}

fn transfer(items: &[Bytes], piece_bytes: usize, link: Link, rng: &mut Rng) -> Outcome {
    let (mut now, mut free_at, mut wake) = (Time::ZERO, Time::ZERO, Time::NEVER);
    let (mut receiver, mut decoder) = (Receiver::new(piece_bytes, now), Decoder::default());
    let (mut sender, mut sender_rng) = (None::<Sender<Bytes>>, rng.fork());
    let (mut unread, mut read_bytes, mut outcome) = (items.iter(), 0_usize, Outcome::default());
    let mut rests_until = Time::ZERO;
    let mut in_flight: BTreeMap<(Time, u64), Packet> = BTreeMap::new();
    let mut post = |in_flight: &mut BTreeMap<_, _>, at: Time, packet: &dyn Fn() -> Packet| {
        if rng.f64() >= link.mishaps {
            in_flight.insert((at + link.one_way, rng.u64(..)), packet());
        }
        if rng.f64() < link.mishaps {
            in_flight.insert((at + MILLISECOND * rng.u32(..500), rng.u64(..)), packet());
        }
    };
    loop {
        now = now + MILLISECOND;
        assert!(!receiver.has_timed_out(now));
        while let Some(arrival) = in_flight.first_entry().filter(|arrival| arrival.key().0 <= now) {
            match arrival.remove() {
                Packet::Pull(pull) => sender
                    .get_or_insert_with(|| Sender::answering(pull, piece_bytes, now, &mut sender_rng))
                    .handle_pull(pull, now),
                Packet::Piece(piece) => {
                    for piece in receiver.accept(piece, now) {
                        outcome.items.extend(decoder.decode::<Bytes>(&piece));
                        if piece.is_last {
                            return outcome;
                        }
                    }
                }
            }
        }
        if let Some(pull) = receiver.poll_pull(now, &mut wake) {
            post(&mut in_flight, now, &|| Packet::Pull(pull));
        }
        let Some(sender) = &mut sender else { continue };
        while sender.has_room() {
            match unread.next() {
                Some(item) => {
                    sender.push(item);
                    read_bytes += item.len();
                }
                None => sender.close(),
            }
        }
        let ahead = read_bytes.saturating_sub(receiver.received_bytes() as usize);
        outcome.most_bytes_ahead = outcome.most_bytes_ahead.max(ahead);
        let window = if now < rests_until { Vec::new() } else { sender.poll_pieces(now) };
        if !window.is_empty() {
            rests_until = now + link.rest;
        }
        outcome.largest_window = outcome.largest_window.max(window.iter().map(Piece::len).sum());
        for piece in window {
            free_at = free_at.max(now) + MILLISECOND * (piece.len() / link.bytes_per_millisecond) as u32;
            outcome.bytes_sent += piece.len();
            outcome.largest_piece = outcome.largest_piece.max(piece.len());
            outcome.longest_queue = outcome.longest_queue.max(free_at - now);
            post(&mut in_flight, free_at, &|| Packet::Piece(piece.clone()));
        }
    }
}

fn draw_items(count: usize, most_bytes: usize, rng: &mut Rng) -> Vec<Bytes> {
    (0..count).map(|_| vec![rng.u8(..); rng.usize(..=most_bytes)].into()).collect()
}

#[test]
fn items_arrive_once_and_in_order_although_messages_are_lost_repeated_and_late() {
    for seed in 0..100 {
        let mut rng = Rng::with_seed(seed);
        let piece_bytes = [50, 3000, 100_000][seed as usize % 3];
        let items = draw_items(rng.usize(..60), 3 * piece_bytes, &mut rng);
        let link =
            Link { bytes_per_millisecond: 1 << 20, one_way: MILLISECOND, mishaps: 0.1, rest: Duration::ZERO };
        let outcome = transfer(&items, piece_bytes, link, &mut rng);
        assert!(outcome.items == items, "seed {seed}");
        assert!(outcome.largest_piece <= piece_bytes);
        assert!(
            outcome.most_bytes_ahead <= (2 * PIECES_PER_WINDOW + 3) * piece_bytes,
            "two windows and an item"
        );
    }
}

#[test]
fn a_slow_link_carries_each_byte_once_and_keeps_a_short_queue() {
    let mut rng = Rng::with_seed(1);
    let items = draw_items(500, 32 << 10, &mut rng);
    // At 8 Mbit/s, a window of the full size would take a second.
    let link = Link { bytes_per_millisecond: 1000, one_way: MILLISECOND, mishaps: 0.0, rest: Duration::ZERO };
    let outcome = transfer(&items, PIECE_BYTES, link, &mut rng);
    let stream_bytes: usize = items.iter().map(Bytes::len).sum();
    assert!(outcome.bytes_sent < stream_bytes + stream_bytes / 100);
    assert!(outcome.longest_queue < 100 * MILLISECOND, "{:?}", outcome.longest_queue);
}

#[test]
fn a_distant_sender_is_not_mistaken_for_a_slow_link() {
    let mut rng = Rng::with_seed(1);
    let items = draw_items(500, 32 << 10, &mut rng);
    let link = Link {
        bytes_per_millisecond: 100_000,
        one_way: 150 * MILLISECOND,
        mishaps: 0.0,
        rest: Duration::ZERO,
    };
    assert_eq!(transfer(&items, PIECE_BYTES, link, &mut rng).largest_window, PIECES_PER_WINDOW * PIECE_BYTES);
}

/// Copies for a member that had returned to busy machines used to crawl in windows of the smallest size.
#[test]
fn a_sender_that_holds_back_is_not_mistaken_for_a_slow_link_nor_hides_one() {
    let mut rng = Rng::with_seed(1);
    let items = draw_items(500, 32 << 10, &mut rng);
    for rest in [80, 300].map(Duration::from_millis) {
        let link = Link { bytes_per_millisecond: 100_000, one_way: MILLISECOND, mishaps: 0.0, rest };
        let outcome = transfer(&items, PIECE_BYTES, link, &mut rng);
        assert_eq!(outcome.largest_window, PIECES_PER_WINDOW * PIECE_BYTES);
        let outcome = transfer(&items, PIECE_BYTES, Link { bytes_per_millisecond: 1000, ..link }, &mut rng);
        assert!(outcome.longest_queue < 100 * MILLISECOND, "{:?}", outcome.longest_queue);
    }
}

/// Returns the first two pieces of a new stream. The pieces of all such streams begin at the same offsets.
fn first_two_pieces(rng: &mut Rng) -> [Piece; 2] {
    let (mut sender, mut receiver) = (Sender::new(50, Time::ZERO, rng), Receiver::new(50, Time::ZERO));
    sender.push(&Bytes::from(vec![rng.u8(..); 1000]));
    [(); 2].map(|()| {
        let piece = sender.poll_pieces(Time::ZERO).remove(0);
        receiver.accept(piece.clone(), Time::ZERO);
        sender.handle_pull(receiver.next_pull(), Time::ZERO);
        piece
    })
}

#[test]
fn a_receiver_does_not_join_the_pieces_of_two_streams() {
    let mut rng = Rng::with_seed(1);
    let [[first, second], [_, foreign]] = [(); 2].map(|()| first_two_pieces(&mut rng));
    let mut receiver = Receiver::new(50, Time::ZERO);
    let accepted = [first, foreign, second].map(|piece| receiver.accept(piece, Time::ZERO).len());
    assert_eq!(accepted, [1, 0, 1]);
}

/// The log of a receiving group may hold pieces from two leaders of the giver, each with a stream of its own.
#[test]
fn a_handoff_does_not_join_the_pieces_of_two_streams() {
    let mut rng = Rng::with_seed(1);
    let [[first, second], [_, foreign]] = [(); 2].map(|()| first_two_pieces(&mut rng));
    let mut incoming = Incoming::default();
    let continues = [first, foreign, second].map(|piece| incoming.continued_by(GroupId(1), &piece).is_some());
    assert_eq!(continues, [true, false, true]);
}
