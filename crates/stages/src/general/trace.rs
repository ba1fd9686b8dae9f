//! Finds a stage's [`Formula`] by running its plain definition on symbols, so that no stage is defined twice.

use std::cell::RefCell;

use retune_graph::{Calculation, Elem, Formula, Number, Shape, Signature, Term, Tokens, TokensMut};

use super::bulk::{Bulk, Work};
use super::numeric::{Arithmetic, Array, Numbers};
use super::scalar::Scalar;

thread_local! {
    /// The terms of the stage that this thread is tracing. A [`Scalar`] has no room for a reference to them.
    static TERMS: RefCell<Vec<Term>> = const { RefCell::new(Vec::new()) };
}

/// The terms that every calculation starts with.
const CONSTANTS: [Term; 3] = [Term::Constant(Number::Whole(0)), Term::Lowest, Term::Highest];

/// The place of a term.
#[derive(Clone, Copy)]
struct Symbol(usize);

fn record(term: Term) -> Symbol {
    TERMS.with_borrow_mut(|terms| {
        terms.push(term);
        Symbol(terms.len() - 1)
    })
}

macro_rules! recorded {
    ($($method:ident($($other:ident)?) => $term:ident),*) => {$(
        fn $method(self $(, $other: Symbol)?) -> Symbol {
            record(Term::$term(self.0 $(, $other.0)?))
        }
    )*};
}

impl Scalar for Symbol {
    const ZERO: Symbol = Symbol(0);
    const LOWEST: Symbol = Symbol(1);
    const HIGHEST: Symbol = Symbol(2);

    fn from_number(number: Number) -> Symbol {
        record(Term::Constant(number))
    }

    recorded! {
        plus(other) => Add, minus(other) => Subtract, times(other) => Multiply, over(other) => Divide,
        greater(other) => Greater, lesser(other) => Lesser, negated() => Negate, root() => Root, magnitude() => Magnitude
    }
}

pub(super) fn calculation(
    arithmetic: &impl Arithmetic,
    ports: &Signature,
    computed_in: Elem,
    saturates: bool,
) -> Formula {
    TERMS.set(CONSTANTS.into());
    let symbols = |count: usize, term: &dyn Fn(usize) -> Term| {
        Vec::from_iter((0..count).map(|number| record(term(number))))
    };
    let reads = ports.reads.iter().enumerate();
    let reads = reads.map(|(port, (shape, peek))| {
        (shape, symbols(shape.numbers() * peek, &|number| Term::Read { port, number }))
    });
    let tables = ports.tables.iter().enumerate();
    let tables =
        tables.map(|(port, shape)| (shape, symbols(shape.numbers(), &|number| Term::Table { port, number })));
    let given: Vec<_> = reads.chain(tables).collect();
    let arrays: Vec<_> = given.iter().map(|(shape, numbers)| Array { shape, numbers }).collect();
    let (reads, tables) = arrays.split_at(ports.reads.len());

    let mut state = symbols(ports.state.as_ref().map_or(0, Shape::numbers), &|number| Term::State { number });
    let (shape, push) = &ports.writes[0];
    let mut result = vec![Symbol::ZERO; shape.numbers() * push];
    arithmetic.run(Numbers { count: 1, reads, tables, state: &mut state, shape, result: &mut result });
    let [results, state] = [result, state].map(|symbols| symbols.into_iter().map(|it| it.0).collect());
    Formula::Arithmetic(Calculation { computed_in, terms: TERMS.take(), results, state, saturates })
}

/// For a stage that only moves elements. It is given elements that say where they came from.
pub(super) fn moves(bulk: &impl Bulk, ports: &Signature) -> Formula {
    let labelled = |(shape, tokens): &(Shape, usize), port: usize| {
        let labels = (0..shape.elements() * tokens).map(|element| [port as u32, element as u32]);
        (Shape { elem: Elem::U64, ..shape.clone() }, labels.collect::<Vec<_>>())
    };
    let given: Vec<_> = ports.reads.iter().zip(0..).map(|(read, port)| labelled(read, port)).collect();
    let mut made: Vec<_> = ports.writes.iter().map(|write| labelled(write, 0)).collect();
    let reads: Vec<_> =
        given.iter().map(|(shape, labels)| Tokens { shape, bytes: bytemuck::cast_slice(labels) }).collect();
    let mut writes: Vec<_> = made
        .iter_mut()
        .map(|(shape, labels)| TokensMut { shape, bytes: bytemuck::cast_slice_mut(labels) })
        .collect();
    bulk.run(Work {
        first: 0,
        count: 1,
        reads: &reads,
        writes: &mut writes,
        state: None,
        tables: &[],
        scratch: &mut [],
    });

    let parts = 1 + usize::from(ports.writes[0].0.elem.is_complex());
    let numbers = |&[port, element]: &[u32; 2]| {
        (0..parts).map(move |part| (port as usize, element as usize * parts + part))
    };
    Formula::Moves(made.iter().map(|(_, labels)| labels.iter().flat_map(numbers).collect()).collect())
}
