//! What the driver measures or knows of the machine's computer, and tells it. None of these calls does any work at once.

use super::Machine;
use crate::admin::traffic::Traffic;
use crate::base::clock::Uptime;
use crate::base::dated::TimeOfDay;
use crate::message::heartbeat::Segments;
use crate::storage::FileTrouble;
use crate::{ClientId, MachineId, RequestQueue};

impl Machine {
    /// What the machine's wall clock shows, however wrong. Until it is first called, nothing expires.
    pub fn handle_time_of_day(&mut self, reading: TimeOfDay) {
        self.env.net.cx.time_of_day = reading;
    }

    /// The driver's measure, about once a second, of the share of the time in which this machine's thread
    /// had work to do. A machine that is never told is taken to be as strong as any.
    pub fn handle_busy(&mut self, share: f32) {
        self.env.load.gauge.burden.busy = share;
    }

    /// The driver's measure, about once a second, of how long the thread waited for a core each time that it had work.
    pub fn handle_core_wait(&mut self, wait: std::time::Duration) {
        self.env.load.gauge.handle_core_wait(wait);
    }

    /// The driver's measure, about once a second, of the share of its computer's processor time that a hypervisor has withheld.
    pub fn handle_steal(&mut self, share: f32) {
        self.env.load.gauge.handle_steal(share);
    }

    /// Takes the longest time that a client's request has spent in this machine since the last call. Copies are paced by it.
    pub fn handle_latency(&mut self, longest: std::time::Duration) {
        self.env.load.throttle.note_wait(longest);
    }

    /// The state of the driver's queue of requests, once in each turn. A machine that is never told admits them all.
    pub fn handle_queue(&mut self, queue: RequestQueue) {
        self.intake.handle_queue(queue);
        self.env.net.load.throttle.note_queue(self.env.net.cx.now, queue.delay);
        self.env.net.load.gauge.handle_queue(queue, self.env.net.cx.now, &self.env.net.cx.limits);
    }

    /// Says how long the next request, which is this client's, has waited in that queue. Otherwise that is taken to be its usual delay.
    #[inline]
    pub fn handle_wait(&mut self, client: ClientId, waited: std::time::Duration) {
        self.intake.handle_wait(client, waited);
        self.env.load.phases.note_request();
    }

    /// Takes the `length` of the driver's turn that has just ended. That tells how much of its capacity the machine uses.
    #[inline]
    pub fn handle_turn(&mut self, length: std::time::Duration) {
        let (now, load) = (self.env.now, &mut self.env.net.load);
        load.utilization.handle_turn(now, load.phases.end_turn(), length);
    }

    /// Takes the share of the time in which the average I/O thread has lately worked, for the same purpose.
    pub fn handle_io_share(&mut self, share: f32) {
        self.env.load.utilization.handle_io_share(share);
    }

    /// The machines to which the driver has much still to send, once in each turn. The answers to their reads wait, or
    /// heartbeats would be delayed and dropped behind them.
    pub fn handle_congestion(&mut self, machines: impl Iterator<Item = MachineId>) {
        self.env.net.cx.congested.clear();
        self.env.net.cx.congested.extend(machines);
    }

    /// The driver's measure, a few times a second, of the share of the time in which the busiest of the threads that
    /// serve requests was working. A machine that is never told asks no client to read from followers.
    pub fn handle_saturation(&mut self, share: f32) {
        let busiest = self.replicas.busiest_leader(&self.env);
        // If it is cores that are short, the followers probably share them. Their reads cost more than the leader's, so
        // they would deepen the overload.
        let followers_have_time = !self.env.health.is_cpu_contended()
            && busiest.is_some_and(|leader| leader.has_follower_with_time(share, &self.env));
        self.env.load.offload.handle_reading(share, followers_have_time);
    }

    /// The driver's measure, a few times a second, of the shares of the time in which this machine's thread ran and in
    /// which it waited for a processor. A machine that is never told is taken never to wait.
    pub fn handle_cpu_use(&mut self, running: f32, waiting: f32) {
        self.env.health.handle_cpu_use(running, waiting);
    }

    /// The driver's count, about twice a second, of the segments that it has `sent` to `peer` since the last, and of those that were
    /// `lost`. A machine that is never told finds no link lossy.
    pub fn handle_segments(&mut self, peer: MachineId, sent: u32, lost: u32) {
        if self.env.format() >= crate::Format::V10 {
            self.env.health.handle_segments(peer, Segments { sent, lost });
        }
    }

    /// The driver's measure of all the memory that the process has in use. The cache shrinks to bound it.
    pub fn handle_memory(&mut self, bytes: usize) {
        self.env.has_news = true;
        self.env.storage.cache.handle_memory(bytes);
    }

    /// Says where the driver looked for the mark in vain, so that `status` can name the place.
    pub fn declare_missing_mark(&mut self, place: String) {
        self.env.health.missing_mark = Some(place);
    }

    /// The operator's word that the watermark is never restored together with the data. It then stands in for the
    /// report of a voter that is silent after a reboot.
    pub fn trust_watermark(&mut self) {
        self.env.health.trusts_watermark = true;
    }

    /// A machine that is never told is taken to have one.
    pub fn handle_cores(&mut self, cores: usize) {
        self.env.load.gauge.handle_cores(cores);
    }

    /// Gives the computer's uptime at [`Time::ZERO`], before any envelope. With it, a restart costs the cluster's clock no time.
    pub fn handle_uptime(&mut self, uptime: Uptime) {
        self.env.net.cx.clock.catch_up(uptime);
    }

    /// Says whether the computer has so many machines for each core that they must wake one another less often.
    pub fn handle_crowding(&mut self, is_crowded: bool) {
        self.env.net.cx.is_crowded = is_crowded;
    }

    /// How much room the disk has left. It is only reported to operators.
    pub fn note_free_bytes(&mut self, bytes: Option<u64>) {
        self.env.health.free_bytes = bytes;
    }

    /// Notes how much of its disk the machine uses, and how much more it could.
    pub fn note_space(&mut self, space: Option<crate::storage::DiskSpace>) {
        self.env.health.space = space;
        self.env.storage.log.room.note_headroom(space.map(|space| space.headroom));
    }

    /// What the disk has found of its own files. It is only reported.
    pub fn note_file_trouble(&mut self, trouble: FileTrouble) {
        self.file_trouble = trouble;
    }

    /// What the driver has measured of its clients' requests. It too is only reported.
    pub fn note_traffic(&mut self, traffic: Traffic) {
        self.traffic = traffic;
    }
}
