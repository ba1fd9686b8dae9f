//! Processors, links and disks, each as a queue that is served in order.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use retune_protocol::Time;

/// Some equal lanes, such as the cores of a machine. Each piece of work takes the lane that is free first.
pub struct Server {
    free_at: BinaryHeap<Reverse<Time>>,
    speed: f64,
}

impl Server {
    pub fn new(lanes: usize) -> Server {
        Server { free_at: vec![Reverse(Time::ZERO); lanes].into(), speed: 1.0 }
    }

    pub fn set_speed(&mut self, speed: f64) {
        self.speed = speed;
    }

    /// Queues `work`, which is measured at full speed. Returns when it is done.
    pub fn serve(&mut self, now: Time, work: Duration) -> Time {
        let mut lane = self.free_at.peek_mut().expect("a server has a lane");
        lane.0 = lane.0.max(now) + work.div_f64(self.speed);
        lane.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chance::ms;

    #[test]
    fn work_waits_for_the_first_free_lane_and_takes_longer_on_a_slow_server() {
        let mut server = Server::new(2);
        assert_eq!([10, 30, 10].map(|work| server.serve(ms(0), ms(work))), [ms(10), ms(30), ms(20)]);
        server.set_speed(0.5);
        assert_eq!(server.serve(ms(100), ms(10)), ms(120));
    }
}
