//! Writes the body for one period of a group, by asking for each number that leaves it and firing what that needs.
//!
//! A number is named by its stream and its place there, counted from the first that the period writes. Places below zero
//! are history. A stage that only moves numbers is never fired: a request just passes through it to another place.
//! Only a serial body keeps history. In any other, such requests always pass through to an import.

use std::collections::HashMap;

use retune_graph::{Calculation, Elem, Graph, Read, Shape, Slice, StageId, StreamId, TableId, Term};

use super::partition::{Group, has_long_delay};
use super::stage::{Form, in_lane};
use super::{CHUNK_BYTES, CHUNK_WORK, Import, Member, Product};
use crate::addressing::Shapes;
use crate::copy::{Copier, Target};
use crate::ir::Operator::{Add, Multiply, Reinterpret, Select, Unequal};
use crate::ir::{Access, Array, ArrayId, Body, Builder, Home, Reg, Scalar, Step, Type, Var, for_each_step};
use crate::jit::{MAX_WIDTH, Rates};

/// A longer history stays in memory, since moving it along in registers would take longer than loading it.
const MAX_HISTORY_IN_REGISTERS: usize = 8;

pub struct Inlined {
    pub body: Body,
    pub shapes: Shapes,
    pub rates: Rates,
    pub members: Vec<Member>,
    pub imports: Vec<Import>,
    pub products: Vec<Product>,
    pub tables: Vec<TableId>,
    pub chunk: u64,
}

#[derive(Clone, Copy)]
struct Value {
    reg: Reg,
    /// Whether it comes from arithmetic, so that a NaN must be replaced before it is stored. Others keep their bits.
    is_computed: bool,
}

/// Where some numbers lie in memory.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Port {
    Import(usize),
    Table(usize),
    Product(usize),
    /// By member.
    State(usize),
}

struct Inliner<'a> {
    graph: &'a Graph,
    group: &'a Group,
    slice: &'a Slice,
    parts: Inlined,
    builder: Builder,
    /// The ports that are writes of the body, in order.
    writes: Vec<Port>,
    product_of: HashMap<StreamId, usize>,
    /// The number of the period in the run, and in the call. Only a serial body counts the latter itself.
    period: Reg,
    turn: Reg,
    values: HashMap<(Port, i64), Value>,
    /// For each member, how many of the period's firings it has done, if it has state.
    fired: Vec<u64>,
    arrays: HashMap<(Port, Scalar), ArrayId>,
    /// The variables that last from period to period, each with where it rests between calls.
    carried: Vec<(Var, Port, usize)>,
    carried_at: HashMap<(Port, usize), Var>,
}

pub fn inline(graph: &Graph, group: &Group, slice: &Slice) -> Inlined {
    let (parts, writes) = schedule(graph, group, slice);
    let mut builder = Builder::default();
    let [first, count] = [(); 2].map(|()| builder.reg(Scalar::I64));
    builder.push(Step::Firing(first));
    builder.narrow(count, (1, parts.chunk.into()));
    let turn = if group.is_serial { builder.counter(count) } else { builder.constant(Scalar::I64, 0) };
    builder.open();
    let period = builder.apply(Add, &[first, turn]);
    let mut inliner = Inliner {
        graph,
        group,
        slice,
        builder,
        writes,
        product_of: parts.products.iter().map(|product| product.stream).zip(0..).collect(),
        period,
        turn,
        values: HashMap::new(),
        fired: vec![0; parts.members.len()],
        arrays: HashMap::new(),
        carried: vec![],
        carried_at: HashMap::new(),
        parts,
    };
    inliner.whole_period();
    let steps = inliner.builder.close();
    if group.is_serial {
        inliner.serial_loop(count, steps);
    } else {
        inliner.builder.body.steps.extend(steps);
    }
    Inlined { body: inliner.builder.body, ..inliner.parts }
}

/// The member that writes what `read` reads, unless that goes by way of memory as an import.
fn inner_writer(graph: &Graph, group: &Group, read: &Read) -> Option<usize> {
    let writer = graph.writer(read.stream).filter(|_| !has_long_delay(read))?;
    group.stages.binary_search_by_key(&writer, |it| it.0).ok()
}

fn is_same_source(a: &Read, b: &Read) -> bool {
    (a.stream, a.delay, &a.initial) == (b.stream, b.delay, &b.initial)
}

/// Each stage's firings in a period, with the least leads at which every read sees only what has been written.
fn members(graph: &Graph, group: &Group) -> Vec<Member> {
    let periods = group.size.periods;
    let member = |&(stage, _): &(StageId, _)| {
        let rate = graph[stage].rate;
        Member { stage, firings: rate.count / periods.count * (periods.per / rate.per), lead: 0 }
    };
    let mut members: Vec<Member> = group.stages.iter().map(member).collect();
    // The graph's loops are live, so the leads stop rising.
    let mut raised = true;
    while std::mem::take(&mut raised) {
        for reader in (0..members.len()).rev() {
            for read in &graph[members[reader].stage].reads {
                let Some(writer) = inner_writer(graph, group, read) else { continue };
                let seen =
                    (members[reader].lead * read.pop + read.peek - read.pop).saturating_sub(read.delay);
                let lead = seen.div_ceil(graph.push(read.stream)).max(members[writer].lead);
                raised |= std::mem::replace(&mut members[writer].lead, lead) != lead;
            }
        }
    }
    members
}

/// All but the body, and the ports that it writes.
fn schedule(graph: &Graph, group: &Group, slice: &Slice) -> (Inlined, Vec<Port>) {
    let members = members(graph, group);
    let (mut imports, mut products, mut tables) = (Vec::<Import>::new(), vec![], vec![]);
    for member in &members {
        let stage = &graph[member.stage];
        tables.extend(&stage.tables);
        for read in stage.reads.iter().filter(|read| inner_writer(graph, group, read).is_none()) {
            let mut items = read.items(&(if group.is_serial { member.lead } else { 0 }..member.firing(1)));
            if let Some(known) =
                imports.iter().position(|it| is_same_source(&it.read, read)).map(|at| imports.remove(at))
            {
                items = items.start.min(known.first)..items.end.max(known.first + known.read.peek);
            }
            let read = Read { pop: member.firings * read.pop, peek: items.end - items.start, ..read.clone() };
            imports.push(Import { read, first: items.start });
        }
        for write in &stage.writes {
            let (stream, first) = (write.stream, member.lead * write.push);
            let (mut history, mut is_stored) =
                (0, graph.planned_outputs().any(|output| output.stream == stream));
            for &reader in &graph[stream].readers {
                let lead = members.binary_search_by_key(&reader, |it| it.stage).map(|at| members[at].lead);
                for read in graph[reader].reads.iter().filter(|read| read.stream == stream) {
                    match lead.ok().filter(|_| !has_long_delay(read)) {
                        Some(_) if !group.is_serial => {}
                        Some(lead) => history = history.max(first + read.delay - lead * read.pop),
                        None => is_stored = true,
                    }
                }
            }
            is_stored |= history as usize * in_lane(&graph[stream].shape, slice, &group.lanes).numbers()
                > MAX_HISTORY_IN_REGISTERS;
            products.push(Product { stream, first, push: member.firings * write.push, history, is_stored });
        }
    }
    tables.sort_unstable();
    tables.dedup();

    // Each write with its stream, the tokens that it moves on by, and the earlier ones that it reaches.
    let ported = products.iter().enumerate().filter(|(_, it)| it.has_port());
    let ported = ported
        .map(|(at, it)| (Port::Product(at), it.stream, if it.is_stored { it.push } else { 0 }, it.history));
    let states = members
        .iter()
        .enumerate()
        .filter_map(|(at, it)| Some((Port::State(at), graph[it.stage].state?, 0, 1)));
    let writes: Vec<_> = ported.chain(states).collect();
    let shapes = Shapes {
        reads: imports.iter().map(|it| graph[it.read.stream].shape.sliced(slice)).collect(),
        writes: writes.iter().map(|it| graph[it.1].shape.sliced(slice)).collect(),
        tables: tables.iter().map(|&table: &TableId| graph[table].shape.sliced(slice)).collect(),
        state: None,
    };
    let rates = Rates {
        pops: imports.iter().map(|it| it.read.pop).collect(),
        peeks: imports.iter().map(|it| it.read.peek).collect(),
        pushes: writes.iter().map(|it| it.2).collect(),
        spans: writes.iter().map(|it| it.2 + it.3).collect(),
    };
    let ports = shapes.reads.iter().zip(&rates.pops).chain(shapes.writes.iter().zip(&rates.pushes));
    let bytes: usize = ports.map(|(shape, &tokens)| shape.bytes() * tokens as usize).sum();
    let chunk = (CHUNK_BYTES / bytes).min((CHUNK_WORK / group.size.period_work()) as usize);
    let chunk =
        if group.lanes.is_empty() { chunk.max(1).next_multiple_of(MAX_WIDTH) } else { chunk.max(1) } as u64;
    let inlined = Inlined { body: Body::default(), shapes, rates, members, imports, products, tables, chunk };
    (inlined, writes.into_iter().map(|it| it.0).collect())
}

/// The integers that hold the bits of a type.
fn bits_of(scalar: Scalar) -> Scalar {
    match scalar {
        Scalar::F32 => Scalar::I32,
        Scalar::F64 => Scalar::I64,
        integer => integer,
    }
}

impl Inliner<'_> {
    /// What one lane sees of a port's tokens.
    fn token(&self, port: Port) -> Shape {
        let graph = self.graph;
        let shape = match port {
            Port::Import(at) => &graph[self.parts.imports[at].read.stream].shape,
            Port::Table(at) => &graph[self.parts.tables[at]].shape,
            Port::Product(at) => &graph[self.parts.products[at].stream].shape,
            Port::State(at) => &graph[graph[self.parts.members[at].stage].state.expect("it has state")].shape,
        };
        in_lane(shape, self.slice, &self.group.lanes)
    }

    /// The element that has a number, as numbers of type `scalar`, with no registers yet. Counting starts at the port's
    /// first token of this call, or if it `moves_on` of this period.
    fn access(&mut self, port: Port, scalar: Scalar, number: usize, moves_on: bool) -> Access {
        let (token, rates) = (self.token(port), &self.parts.rates);
        let (home, time) = match port {
            Port::Import(at) => (Home::Read(at), Some((rates.pops[at], rates.peeks[at]))),
            Port::Table(at) => (Home::Table(at), None),
            _ => {
                let at = self.writes.iter().position(|&it| it == port).expect("it has a port");
                (Home::Write(at), Some((rates.pushes[at], rates.spans[at])))
            }
        };
        let dims =
            time.map(|(_, span)| span as usize).into_iter().chain(token.axes.iter().map(|axis| axis.len));
        let array =
            Array { home, ty: Type { scalar, complex: token.elem.is_complex() }, dims: dims.collect() };
        let (mut index, mut rest) = (vec![], number / array.ty.parts());
        for &len in array.dims.iter().rev() {
            index.insert(0, self.builder.constant(Scalar::I64, (rest % len) as i128));
            rest /= len;
        }
        if let Some((step, _)) = time.filter(|_| moves_on) {
            let passed = self.builder.with(Multiply, self.turn, step.into());
            index[0] = self.builder.apply(Add, &[passed, index[0]]);
        }
        let array = *self.arrays.entry((port, scalar)).or_insert_with(|| self.builder.array(array));
        Access { array, index, parts: vec![] }
    }

    /// The type in which a port is reached. A product's floats go as integers, since storing a float replaces a NaN.
    fn access_type(port: Port, scalar: Scalar) -> Scalar {
        if matches!(port, Port::Product(_)) { bits_of(scalar) } else { scalar }
    }

    fn reinterpret(&mut self, reg: Reg, to: Scalar) -> Reg {
        if self.builder.scalar(reg) == to { reg } else { self.builder.compute(Reinterpret, &[reg], to) }
    }

    fn load(&mut self, port: Port, scalar: Scalar, number: usize, moves_on: bool) -> Reg {
        let held_as = Self::access_type(port, scalar);
        let access = self.access(port, held_as, number, moves_on);
        let parts: Vec<Reg> =
            (0..self.builder.body[access.array].ty.parts()).map(|_| self.builder.reg(held_as)).collect();
        let wanted = parts[number % parts.len()];
        self.builder.push(Step::Load(Access { parts, ..access }));
        self.reinterpret(wanted, scalar)
    }

    /// Stores the parts of the element that starts at `number`.
    fn store(&mut self, port: Port, number: usize, values: &[Value], moves_on: bool) {
        let held_as = Self::access_type(port, self.builder.scalar(values[0].reg));
        let parts = values.iter().map(|&value| {
            let settled = self.settled(value);
            self.reinterpret(settled, held_as)
        });
        let parts = parts.collect();
        let access = self.access(port, held_as, number, moves_on);
        self.builder.push(Step::Store(Access { parts, ..access }));
    }

    /// The bits that a value has in memory.
    fn settled(&mut self, Value { reg, is_computed }: Value) -> Reg {
        let scalar = self.builder.scalar(reg);
        if !(is_computed && scalar.is_float()) {
            return reg;
        }
        let (is_nan, nan) =
            (self.builder.apply(Unequal, &[reg, reg]), self.builder.bits(scalar, scalar.nan()));
        self.builder.apply(Select, &[is_nan, nan, reg])
    }

    fn carried(&mut self, port: Port, number: usize, scalar: Scalar) -> Var {
        *self.carried_at.entry((port, number)).or_insert_with(|| {
            self.carried.push((self.builder.var(scalar), port, number));
            self.carried[self.carried.len() - 1].0
        })
    }

    fn writer(&self, product: usize) -> usize {
        let writer = self.graph.writer(self.parts.products[product].stream);
        self.parts.members.binary_search_by_key(&writer, |it| Some(it.stage)).expect("a member writes it")
    }

    fn is_computed(&self, port: Port) -> bool {
        matches!(port, Port::Product(at) if !matches!(self.group.stages[self.writer(at)].1.form, Form::Moves(_)))
    }

    fn whole_period(&mut self) {
        let mut updates = vec![];
        for at in 0..self.parts.products.len() {
            let (port, Product { push, history, is_stored, .. }) =
                (Port::Product(at), self.parts.products[at]);
            let token = self.token(port);
            let [new, old] = [push, history].map(|tokens| tokens as usize * token.numbers());
            let Type { scalar, .. } = Type::of(token.elem);
            if is_stored {
                let values: Vec<Value> = (0..new).map(|number| self.value(port, number as i64)).collect();
                for (element, parts) in values.chunks(Type::of(token.elem).parts()).enumerate() {
                    self.store(port, old + element * parts.len(), parts, true);
                }
            }
            for number in (0..old).filter(|_| old <= MAX_HISTORY_IN_REGISTERS) {
                let value = self.value(port, (new + number) as i64 - old as i64);
                // History counts as computed if its writer computes, which keeps the test for NaN off the path of feedback.
                let reg = if self.is_computed(port) { value.reg } else { self.settled(value) };
                updates.push(Step::Set(self.carried(port, number, scalar), reg));
            }
        }
        for (member, Member { stage, firings, .. }) in self.parts.members.clone().into_iter().enumerate() {
            if self.graph[stage].state.is_some() {
                self.fire(member, firings - 1);
            }
        }
        updates.into_iter().for_each(|update| self.builder.push(update));
    }

    /// Loads what is carried, repeats the period, and puts back what is not in memory already.
    fn serial_loop(&mut self, count: Reg, body: Vec<Step>) {
        let mut carried = std::mem::take(&mut self.carried);
        for &(var, port, number) in &carried {
            let first = self.load(port, self.builder.body.vars[var.0], number, false);
            self.builder.push(Step::Set(var, first));
        }
        self.builder.push(Step::Firings(count));
        self.builder.push(Step::Repeat { counter: self.turn, count, body });
        carried.retain(|it| !matches!(it.1, Port::Product(at) if self.parts.products[at].is_stored));
        for (_, port, number) in carried {
            let parts = Type::of(self.token(port).elem).parts();
            if number.is_multiple_of(parts) {
                let is_computed = self.is_computed(port);
                let values = (number..number + parts)
                    .map(|it| Value { reg: self.builder.get(self.carried_at[&(port, it)]), is_computed });
                let values: Vec<Value> = values.collect();
                self.store(port, number, &values, false);
            }
        }
    }

    fn value(&mut self, port: Port, number: i64) -> Value {
        if let Some(&known) = self.values.get(&(port, number)) {
            return known;
        }
        let token = self.token(port);
        let scalar = Type::of(token.elem).scalar;
        let value = match port {
            // A request can pass through thousands of stages.
            Port::Product(at) if number >= 0 || !self.group.is_serial => {
                stacker::maybe_grow(64 << 10, 1 << 20, || self.produce(at, number))
            }
            Port::Product(at) => {
                let old = self.parts.products[at].history as usize * token.numbers();
                let number = (old as i64 + number) as usize;
                let reg = match old <= MAX_HISTORY_IN_REGISTERS {
                    true => {
                        let var = self.carried(port, number, scalar);
                        self.builder.get(var)
                    }
                    false => self.load(port, scalar, number, true),
                };
                Value { reg, is_computed: self.is_computed(port) }
            }
            _ => Value { reg: self.load(port, scalar, number as usize, true), is_computed: false },
        };
        self.values.insert((port, number), value);
        value
    }

    fn produce(&mut self, product: usize, number: i64) -> Value {
        let member = self.writer(product);
        let (stage, inlinable) = &self.group.stages[member];
        let stream = self.parts.products[product].stream;
        let write =
            self.graph[*stage].writes.iter().position(|it| it.stream == stream).expect("it is the writer");
        let (token, push) = &inlinable.ports.writes[write];
        let each = (token.numbers() * push) as i64;
        let firing = number.div_euclid(each);
        if let Form::Moves(moves) = &inlinable.form {
            let (read, number) = moves[write][number.rem_euclid(each) as usize];
            return self.read(member, firing, read, number);
        }
        self.fire(member, firing as u64);
        self.values[&(Port::Product(product), number)]
    }

    /// One of the numbers that a firing of the period sees on a read.
    fn read(&mut self, member: usize, firing: i64, read: usize, number: usize) -> Value {
        let numbers = self.group.stages[member].1.ports.reads[read].0.numbers();
        let Member { stage, lead, .. } = self.parts.members[member];
        let read = &self.graph[stage].reads[read];
        let (port, origin) = if inner_writer(self.graph, self.group, read).is_some() {
            let at = self.product_of[&read.stream];
            (Port::Product(at), self.parts.products[at].first + read.delay)
        } else {
            let at = self
                .parts
                .imports
                .iter()
                .position(|it| is_same_source(&it.read, read))
                .expect("it is imported");
            (Port::Import(at), self.parts.imports[at].first)
        };
        let token = read.first_item(lead.strict_add_signed(firing)) as i64 - origin as i64;
        self.value(port, token * numbers as i64 + number as i64)
    }

    fn table(&mut self, member: usize, table: usize, number: usize) -> Reg {
        let table = self.graph[self.parts.members[member].stage].tables[table];
        let port = Port::Table(self.parts.tables.binary_search(&table).expect("it is listed"));
        // Loading it again is cheaper than keeping it in a register.
        self.load(port, Type::of(self.token(port).elem).scalar, number, false)
    }

    /// Does one firing of the period. A stage with state first does those before it.
    fn fire(&mut self, member: usize, firing: u64) {
        let group = self.group;
        let (stage, inlinable) = &group.stages[member];
        let has_state = self.graph[*stage].state.is_some();
        for firing in if has_state { self.fired[member] } else { firing }..=firing {
            let written = match &inlinable.form {
                Form::Arithmetic(calculation) => vec![self.calculate(member, firing, calculation)],
                Form::Written(body, short_axes) => self.copy(member, firing, body, short_axes),
                Form::Moves(_) => unreachable!("requests pass through moves"),
            };
            self.fired[member] = firing + 1;
            for (write, regs) in self.graph[*stage].writes.iter().zip(written) {
                let (port, first) =
                    (Port::Product(self.product_of[&write.stream]), firing as i64 * regs.len() as i64);
                self.values.extend(
                    regs.into_iter()
                        .zip(first..)
                        .map(|(reg, at)| ((port, at), Value { reg, is_computed: true })),
                );
            }
        }
    }

    fn calculate(&mut self, member: usize, firing: u64, calculation: &Calculation) -> Vec<Reg> {
        let ports = &self.group.stages[member].1.ports;
        let (working, state) =
            (Type::of(calculation.computed_in).scalar, ports.state.as_ref().map_or(Elem::U8, |it| it.elem));
        let state_var =
            |this: &mut Self, number| this.carried(Port::State(member), number, Type::of(state).scalar);
        let mut values: Vec<Reg> = vec![self.turn; calculation.terms.len()];
        // Operands are fetched where they are first used, so that few are alive at once.
        let mut is_fetched = vec![false; values.len()];
        let mut fetch = |this: &mut Self, values: &mut [Reg], at: usize| {
            let given = match calculation.terms[at] {
                _ if std::mem::replace(&mut is_fetched[at], true) => return,
                Term::Read { port, number } => this.read(member, firing as i64, port, number).reg,
                Term::Table { port, number } => this.table(member, port, number),
                Term::State { number } => {
                    let var = state_var(this, number);
                    this.builder.get(var)
                }
                _ => return,
            };
            values[at] = this.builder.convert(given, working);
        };
        for (at, &term) in calculation.terms.iter().enumerate().filter(|(_, term)| !term.is_given()) {
            term.operands().for_each(|operand| fetch(self, &mut values, operand));
            values[at] = self.builder.term(calculation, term, &values);
        }
        calculation.results.iter().chain(&calculation.state).for_each(|&at| fetch(self, &mut values, at));
        for (number, &at) in calculation.state.iter().enumerate() {
            let (var, value) = (state_var(self, number), self.builder.stored_as(values[at], state, false));
            self.builder.push(Step::Set(var, value));
        }
        let elem = ports.writes[0].0.elem;
        calculation
            .results
            .iter()
            .map(|&at| self.builder.stored_as(values[at], elem, calculation.saturates))
            .collect()
    }

    /// Copies a written body once for each point on the independent axes that are not lanes.
    fn copy(&mut self, member: usize, firing: u64, body: &Body, short_axes: &[String]) -> Vec<Vec<Reg>> {
        let ports = &self.group.stages[member].1.ports;
        let shapes = Shapes {
            reads: ports.reads.iter().map(|it| it.0.clone()).collect(),
            writes: ports.writes.iter().map(|it| it.0.clone()).collect(),
            tables: ports.tables.clone(),
            state: ports.state.clone(),
        };
        let Member { firings, lead, .. } = self.parts.members[member];
        let passed = self.builder.with(Multiply, self.period, firings.into());
        let number = self.builder.with(Add, passed, (lead + firing).into());
        let mut written: Vec<Vec<Reg>> =
            ports.writes.iter().map(|(shape, push)| vec![number; shape.numbers() * push]).collect();
        let mut is_used = vec![false; body.arrays.len()];
        for_each_step(&body.steps, &mut |step| {
            if let Step::Load(access) | Step::Store(access) = step {
                is_used[access.array.0] = true;
            }
        });
        let counts = shapes.lane_counts(short_axes);
        for point in 0..counts.iter().product() {
            let (mut targets, mut results) = (vec![], vec![]);
            for (array, &is_used) in body.arrays.iter().zip(&is_used) {
                if matches!(array.home, Home::Local | Home::Constant(_)) {
                    targets.push(None);
                    continue;
                }
                let scalar = array.ty.scalar;
                let size = if let Home::State(_) = array.home {
                    shapes.state.as_ref().map_or(1, |it| it.elem.bytes())
                } else {
                    scalar.bytes()
                };
                let offsets = shapes.addressing(array, short_axes, 1).offsets(array, &counts, point);
                let vars = offsets.into_iter().map(|offset| offset / size).map(|at| {
                    let first = match array.home {
                        Home::State(_) => return self.carried(Port::State(member), at, scalar),
                        Home::Read(port) if is_used => self.read(member, firing as i64, port, at).reg,
                        Home::Table(port) if is_used => self.table(member, port, at),
                        _ => self.builder.constant(scalar, 0),
                    };
                    let var = self.builder.var(scalar);
                    self.builder.push(Step::Set(var, first));
                    if let Home::Write(port) = array.home {
                        results.push((port, at, var));
                    }
                    var
                });
                targets.push(Some(Target::Variables(vars.collect())));
            }
            Copier::new(&mut self.builder).body(body, number, targets);
            results.into_iter().for_each(|(port, at, var)| written[port][at] = self.builder.get(var));
        }
        written
    }
}
