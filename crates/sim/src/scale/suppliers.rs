//! Suppliers in the model: one on each node's machine, which sends whichever slices the leader gives it.

use std::ops::Range;
use std::time::Duration;

use retune_graph::Rectangle;
use retune_protocol::request::{Reply, Request};
use retune_protocol::supply::{Order, REPORT_INTERVAL, SupplierReport};
use retune_protocol::{Draft, Failure, Link, Operator, Packing, Right, Secret, Source, Time};

use super::network::Pid;
use super::node::zeros;
use super::process::{Input, Machine};
use super::{Cluster, FIRST_NODE, RUN, SOURCE_BUFFER_SECONDS, Setup};
use crate::build;
use crate::chance::ms;

/// Each of its state machines is a process of the model, and all share one processor.
pub(super) struct Supplier {
    host: usize,
    processor: usize,
    first: Option<Range<usize>>,
    operator: Pid,
    standby: Pid,
    duties: Vec<Duty>,
    request: Option<u64>,
    next_report: Time,
}

struct Duty {
    order: Order,
    source: Pid,
    is_open: bool,
}

impl Cluster {
    /// Like [`Cluster::start`], with a supplier on each node's machine in place of the setup's sources. The first ones
    /// begin with slices of these `widths`. All have this `right`.
    pub fn start_supplied(setup: Setup, widths: &[usize], right: Right) -> Cluster {
        let mut cluster = Cluster::start(Setup { sources: 0, frames_per_second: 0.0, ..setup.clone() });
        let mut end = 0;
        let mut slices = widths.iter().map(|width| {
            end += width;
            end - width..end
        });
        (cluster.setup.frames_per_second, cluster.source_right) = (setup.frames_per_second, right);
        for host in 0..setup.nodes {
            let processor = cluster.add_processor(1);
            let operator = Machine::Operator(Box::new(Operator::new(build, cluster.seed())));
            let operator = cluster.spawn_beside(host, processor, operator);
            let (standby, first) = (cluster.spawn_standby(host, processor), slices.next());
            let (duties, request, next_report) = Default::default();
            cluster.suppliers.push(Supplier {
                host,
                processor,
                first,
                operator,
                standby,
                duties,
                request,
                next_report,
            });
        }
        let began = cluster.now();
        cluster.run_until("the suppliers to be ready", |it| {
            it.feeds.len() == widths.len() && it.suppliers.iter().all(|one| it.source(one.standby).is_warm())
        });
        let took = cluster.now() - began;
        assert!(took < ms(2000 + 20 * setup.nodes as u64), "standbys took {took:?} to open their links");
        cluster.frames_per_second = setup.frames_per_second;
        cluster
    }

    /// Has a machine's link and processors run at this speed, as if its cores were being stolen.
    pub fn set_host_speed(&mut self, host: usize, speed: f64) {
        self.network.set_link_speed(FIRST_NODE + host, speed);
        let supplier = self.suppliers.iter().filter(|it| it.host == host).map(|it| it.processor);
        for processor in supplier.chain(self.processes[FIRST_NODE + host].processors) {
            self.processors[processor].set_speed(speed);
        }
    }

    /// Stops a supplier's process for a while. Its connections stay open.
    pub fn pause_supplier(&mut self, host: usize, duration: Duration) {
        self.processes_of_supplier(host).into_iter().for_each(|pid| self.pause(pid, duration));
    }

    /// Holds up all that a supplier sends to the leader for a while, as lost packets do. The nodes still hear it.
    pub fn mute_supplier(&mut self, host: usize, duration: Duration) {
        for pid in self.processes_of_supplier(host) {
            let end = self.network.end(pid, Link::Controller).expect("it has dialled the leader");
            self.network.hold_up(end, self.now() + duration);
        }
    }

    fn processes_of_supplier(&self, host: usize) -> Vec<Pid> {
        let suppliers = self.suppliers.iter().filter(|it| it.host == host);
        suppliers
            .flat_map(|it| it.duties.iter().map(|it| it.source).chain([it.operator, it.standby]))
            .collect()
    }

    pub fn kill_supplier(&mut self, host: usize) {
        for Supplier { operator, standby, duties, .. } in
            Vec::from_iter(self.suppliers.extract_if(.., |it| it.host == host))
        {
            duties.iter().map(|it| it.source).chain([operator, standby]).for_each(|pid| self.end(pid));
        }
    }

    fn spawn_beside(&mut self, host: usize, processor: usize, machine: Machine) -> Pid {
        self.network.add_beside(FIRST_NODE + host);
        let pid = self.spawn(machine, Some(processor));
        self.wake_by(pid, self.now());
        pid
    }

    fn spawn_standby(&mut self, host: usize, processor: usize) -> Pid {
        let (input, seed) = (&self.graph.inputs[0].name, self.seed());
        let rate = self.setup.frames_per_second * self.graph.frame as f64 * self.bytes_per_position;
        let room = (SOURCE_BUFFER_SECONDS * 2.0 * rate) as usize / self.setup.nodes;
        let source = Source::new(RUN, input, None, room, build, seed, Secret(u128::from(seed).to_le_bytes()));
        let source = source.with_host(&format!("host{host}")).with_right(self.source_right).standing_by();
        self.spawn_beside(host, processor, Machine::Source(Box::new(source)))
    }

    fn source(&self, pid: Pid) -> &Source {
        let Machine::Source(source) = &self.processes[pid].machine else { unreachable!() };
        source
    }

    fn source_mut(&mut self, pid: Pid) -> &mut Source {
        self.wake_by(pid, self.now());
        let Machine::Source(source) = &mut self.processes[pid].machine else { unreachable!() };
        source
    }

    fn end(&mut self, pid: Pid) {
        self.feeds.retain(|feed| feed.0 != pid);
        self.pause(pid, Time::MAX - self.now());
        for end in self.network.ends(pid) {
            self.network.close(end);
            self.post(self.network.owner(end.peer()).0, Input::Lost(end.peer()));
        }
    }

    /// Call with each step of the clients.
    pub(super) fn serve_suppliers(&mut self) {
        let mut suppliers = std::mem::take(&mut self.suppliers);
        for supplier in &mut suppliers {
            supplier.duties.retain_mut(|duty| self.follow_duty(duty));
            self.exchange(supplier).into_iter().for_each(|order| self.take_up(supplier, order));
        }
        self.suppliers = suppliers;
    }

    /// Returns whether it goes on.
    fn follow_duty(&mut self, duty: &mut Duty) -> bool {
        if let Some(failure) = self.source(duty.source).failure() {
            let is_taken = matches!(failure, Failure::Fenced | Failure::HandedOver { .. });
            assert!(is_taken || !duty.is_open, "a source failed: {failure}");
            self.end(duty.source);
            return false;
        }
        if !duty.is_open
            && let Some(found) = self.source(duty.source).found()
        {
            let shape = &self.graph[self.graph.inputs[0].stream].shape;
            let bytes = shape.sliced(&duty.order.slice.slice(shape)).bytes() * self.graph.frame as usize;
            self.source_mut(duty.source).begin(found.extent);
            self.feeds.push((
                duty.source,
                Draft::new(zeros(bytes), Packing::Never),
                found.extent / self.graph.frame,
            ));
            duty.is_open = true;
        }
        true
    }

    /// Reports if that is due, and returns the orders if they have come.
    fn exchange(&mut self, supplier: &mut Supplier) -> Vec<Order> {
        let now = self.now();
        let report = (supplier.request.is_none() && now >= supplier.next_report).then(|| SupplierReport {
            id: supplier.host as u64,
            input: 0,
            host: format!("host{}", supplier.host),
            reach: vec![Rectangle::whole(&self.graph[self.graph.inputs[0].stream].shape)],
            first: supplier.first.iter().cloned().map(Rectangle::from).collect(),
            sending: supplier
                .duties
                .iter()
                .filter_map(|it| self.source(it.source).sending(it.order.id))
                .collect(),
            awaited: Vec::new(),
            is_ready: self.source(supplier.standby).is_warm(),
        });
        let Machine::Operator(operator) = &mut self.processes[supplier.operator].machine else {
            unreachable!()
        };
        if let Some(report) = report {
            supplier.request = Some(operator.request_for(Some(RUN), Request::Supply(Box::new(report))));
            self.wake_by(supplier.operator, now);
            return Vec::new();
        }
        let Some(reply) = supplier.request.and_then(|id| operator.reply(id)) else { return Vec::new() };
        (supplier.request, supplier.next_report) = (None, now + REPORT_INTERVAL);
        let Ok(Reply::Supply(reply)) = reply else { panic!("a supplier was told {reply:?}") };
        reply.orders
    }

    fn take_up(&mut self, supplier: &mut Supplier, order: Order) {
        if supplier.duties.iter().any(|duty| duty.order == order) {
            return;
        }
        supplier.duties.extract_if(.., |it| it.order.slice == order.slice).for_each(|it| self.end(it.source));
        let standby = self.spawn_standby(supplier.host, supplier.processor);
        let source = std::mem::replace(&mut supplier.standby, standby);
        self.source_mut(source).assign(&order, Packing::Never);
        supplier.duties.push(Duty { order, source, is_open: false });
    }
}
