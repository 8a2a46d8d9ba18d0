//! Envelopes that are too large for a frame.
//!
//! Messages are packed into envelopes by their encoded size, and one that alone is larger than a frame is sent as a
//! stream. So no message needs a size limit of its own in order to arrive. To its addressee it is just an envelope that
//! was delayed, and like any other it may be lost.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::env::{Env, Network};
use crate::message::{Envelope, Message};
use crate::transfer::{Decoder, PIECES_PER_WINDOW, Piece, Pull, Receiver, Sender, StreamId};
use crate::{MachineId, Moment};

/// With this many under way to one machine, the next is dropped, as it would be by a full queue.
const STREAMS_PER_PEER: usize = 16;
/// A receiver pulls several times in this span, so a longer silence means that the first piece was lost.
const ABANDON_AFTER: Duration = Duration::from_secs(1);

/// The large envelopes that are on their way from and to this machine.
#[derive(Default)]
pub struct LargeEnvelopes {
    outgoing: BTreeMap<(MachineId, StreamId), Sender<Envelope>>,
    incoming: BTreeMap<(MachineId, StreamId), (Receiver, Decoder)>,
}

impl LargeEnvelopes {
    /// Begins to send `envelope`, and queues its first piece.
    pub fn send(&mut self, to: MachineId, envelope: &Envelope, env: &mut Env) {
        if self.outgoing.keys().filter(|(peer, _)| *peer == to).count() < STREAMS_PER_PEER {
            let mut sender = Sender::new(env.limits.frame_bytes / PIECES_PER_WINDOW, env.now, &mut env.rng);
            sender.push(envelope);
            sender.close();
            sender.poll_pieces(env.now).into_iter().for_each(|piece| env.send(to, Message::Piece(piece)));
            self.outgoing.insert((to, sender.stream()), sender);
        }
    }

    pub fn handle_pull(&mut self, from: MachineId, pull: Pull, env: &mut Network) {
        let Some(key) = pull.stream.map(|stream| (from, stream)) else { return };
        let Some(sender) = self.outgoing.get_mut(&key) else { return };
        sender.handle_pull(pull, env.now);
        if sender.is_finished() {
            self.outgoing.remove(&key);
        } else {
            sender.poll_pieces(env.now).into_iter().for_each(|piece| env.send(from, Message::Piece(piece)));
        }
    }

    /// Returns the envelope that `piece` completes. Only a first piece opens a stream here, and that piece is never
    /// sent twice. So an envelope arrives at most once, as a forwarded write requires.
    pub fn handle_piece(&mut self, from: MachineId, piece: Piece, env: &mut Env) -> Option<Envelope> {
        let key = (from, piece.stream);
        if piece.is_first() {
            self.incoming.insert(
                key,
                (Receiver::new(env.limits.frame_bytes / PIECES_PER_WINDOW, env.now), Decoder::default()),
            );
        }
        let (receiver, decoder) = self.incoming.get_mut(&key)?;
        let envelope =
            receiver.accept(piece, env.now).iter().find_map(|piece| decoder.decode(piece).pop())?;
        env.send(from, Message::Pull(receiver.next_pull()));
        env.moments |= Moment::EnvelopeReassembled;
        self.incoming.remove(&key);
        Some(envelope)
    }

    /// Sends the pulls that are due, and drops the streams that have stopped.
    pub fn poll(&mut self, env: &mut Network) {
        self.outgoing.retain(|_, sender| sender.idle_for(env.now) < ABANDON_AFTER);
        self.incoming.retain(|_, (receiver, _)| !receiver.has_timed_out(env.now));
        for (&(from, _), (receiver, _)) in &mut self.incoming {
            if let Some(pull) = receiver.poll_pull(env.now, &mut env.wake) {
                env.send(from, Message::Pull(pull));
            }
        }
    }
}
