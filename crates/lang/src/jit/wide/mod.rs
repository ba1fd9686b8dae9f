//! A second back end, for processors with AVX2 or AVX-512, because Cranelift's vectors stop at 128 bits.
//!
//! It compiles the two innermost loops of a nest, eight or sixteen lanes at a time. It declines what wide vectors would not speed
//! up, such as calls to `libm` and loops of unknown length, and Cranelift does that and any lanes that are left over.

mod arithmetic;
mod assembler;
mod avx2;
mod avx512;
mod encode;
mod lower;
mod memory;
mod shuffle;
mod target;

use std::mem::offset_of;
use std::ops::Range;

use cranelift_module::Module;
use iced_x86::Code::Mov_r64_rm64;

use super::nest::{Level, Nest};
use super::poll::{POLL_INTERVAL, worst_work};
use super::variance::Variance;
use super::{Executable, Interruption, host_module};
use crate::ir::Home;
use assembler::{Address, Assembler, Base, GENERAL, op};
use lower::{Lowering, Place};
pub use target::{KERNELS_VARIABLE, Target, in_use as target_in_use};

pub const MAX_LANES: usize = 16;
const VECTOR_BYTES: usize = 4 * MAX_LANES;

/// The body has a step that this back end leaves to Cranelift.
#[derive(Debug)]
pub struct Unsupported;

/// The arguments of one call.
#[repr(C)]
struct Call {
    /// Of each array.
    starts: *const *const u8,
    firing: u64,
    firings: u64,
    /// The turns of the outer loop.
    rows: u64,
    /// The lanes of the inner loop, in whole vectors.
    lanes: u64,
    constants: *const Vector,
    spills: *mut Vector,
}

#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct Vector([u8; VECTOR_BYTES]);

pub struct Wide {
    /// False means that a check failed.
    entry: unsafe extern "C" fn(&Call) -> bool,
    /// The lanes of a vector.
    width: usize,
    constants: Vec<Vector>,
    spill_slots: usize,
    /// The levels that the caller loops over, outermost first, and then the two that the code does.
    outer: Vec<Level>,
    rows: Level,
    lanes: Level,
    /// So many can go by between two polls.
    rows_in_a_call: usize,
    lanes_in_a_call: usize,
    _code: Executable,
}

impl Wide {
    /// `None` if the nest or its body does not suit wide vectors.
    pub fn compile(nest: &Nest<'_>, target: &'static dyn Target) -> Option<Wide> {
        let width = target.lanes();
        let mut outer = Some(nest.levels.clone()).filter(|_| nest.has_vectors)?;
        let lanes = outer.pop()?;
        let rows = outer.pop().unwrap_or(Level { len: Some(1), strides: vec![0; lanes.strides.len()] });
        let vectors = lanes.len.unwrap_or(nest.max_firings as usize).div_ceil(width);
        let vectors_in_a_call = (POLL_INTERVAL / (1.0 + worst_work(nest.body, &nest.body.steps))) as usize;
        let lanes_in_a_call = Some(vectors_in_a_call * width).filter(|&lanes| lanes > 0)?;

        let listing = emit(target, nest, &rows, &lanes).ok()?.finish();
        let encoded = encode::encode(&listing, target);
        let mut module = host_module();
        let id =
            module.declare_anonymous_function(&module.make_signature()).expect("a function without a name");
        module
            .define_function_bytes(id, VECTOR_BYTES as u64, &encoded.code, &[])
            .expect("memory for machine code");
        module.finalize_definitions().expect("memory for machine code");
        let address = module.get_finalized_function(id);
        let constants = listing.constants.chunks(VECTOR_BYTES);
        Some(Wide {
            // SAFETY: `encode` makes a function of this type, in the System V convention, which is C's here.
            entry: unsafe { std::mem::transmute::<*const u8, unsafe extern "C" fn(&Call) -> bool>(address) },
            constants: constants
                .map(|it| Vector(std::array::from_fn(|at| it.get(at).copied().unwrap_or(0))))
                .collect(),
            width,
            spill_slots: encoded.spill_slots,
            outer,
            rows,
            lanes,
            rows_in_a_call: (vectors_in_a_call / vectors).max(1),
            lanes_in_a_call,
            _code: Executable::new(module),
        })
    }

    /// Does all the whole vectors. Then it moves `starts` and `firings` on to the lanes that are left.
    ///
    /// # Safety
    /// Each of `starts` must lead to all that the nest reaches of its array in these firings.
    pub unsafe fn run(
        &self,
        starts: &mut [*const u8],
        firings: &mut Range<u64>,
        abandoned: &dyn Fn() -> bool,
    ) -> Result<(), Interruption> {
        let len = |level: &Level| level.len.unwrap_or((firings.end - firings.start) as usize);
        let lanes = len(&self.lanes) / self.width * self.width;
        let (mut spills, mut pointers) = (Vec::<Vector>::with_capacity(self.spill_slots), starts.to_vec());
        for point in 0..self.outer.iter().map(len).product() {
            let rows = (0..len(&self.rows)).step_by(self.rows_in_a_call);
            for (row, lane) in
                rows.flat_map(|row| (0..lanes).step_by(self.lanes_in_a_call).map(move |it| (row, it)))
            {
                if point + row + lane > 0 && abandoned() {
                    return Err(Interruption::Abandoned);
                }
                let (mut firing, mut rest) = (firings.start, point);
                pointers.copy_from_slice(starts);
                self.rows.skip(row, &mut pointers, &mut firing);
                self.lanes.skip(lane, &mut pointers, &mut firing);
                for level in self.outer.iter().rev() {
                    level.skip(rest % len(level), &mut pointers, &mut firing);
                    rest /= len(level);
                }
                let call = Call {
                    starts: pointers.as_ptr(),
                    firing,
                    firings: firings.end - firings.start,
                    rows: self.rows_in_a_call.min(len(&self.rows) - row) as u64,
                    lanes: self.lanes_in_a_call.min(lanes - lane) as u64,
                    constants: self.constants.as_ptr(),
                    spills: spills.as_mut_ptr(),
                };
                // SAFETY: the call is for a part of the nest, and the code reads no spill slot that it has not written.
                if !unsafe { (self.entry)(&call) } {
                    return Err(Interruption::Fault);
                }
            }
        }
        self.lanes.skip(lanes, starts, &mut firings.start);
        Ok(())
    }
}

fn emit(
    target: &'static dyn Target,
    nest: &Nest<'_>,
    rows: &Level,
    lanes: &Level,
) -> Result<Assembler, Unsupported> {
    let (body, mut assembler) = (nest.body, Assembler::new(target));
    let field = |assembler: &mut Assembler, offset| {
        assembler.fresh(GENERAL, op!(Mov_r64_rm64, Address::new(Base::Call, offset)))
    };
    let row_count = field(&mut assembler, offset_of!(Call, rows));
    assembler.count_to(row_count, 1, |assembler, row| {
        let lane_count = field(assembler, offset_of!(Call, lanes));
        assembler.count_to(lane_count, target.lanes(), |assembler, lane| {
            let [starts, mut firing, firings] =
                [offset_of!(Call, starts), offset_of!(Call, firing), offset_of!(Call, firings)]
                    .map(|it| field(assembler, it));
            for (level, at) in [(rows, row), (lanes, lane)] {
                firing = assembler.advance(firing, at, usize::from(level.len.is_none()))?;
            }
            let (strides, mut places) = (lanes.lane_strides(body), vec![]);
            for (index, (array, addressing)) in body.arrays.iter().zip(nest.addressings.clone()).enumerate() {
                let start = assembler
                    .fresh(GENERAL, op!(Mov_r64_rm64, Address::new(Base::Register(starts), 8 * index)));
                let offset = assembler.integer(addressing.offset as u64);
                let start = assembler.advance(start, offset, usize::from(addressing.offset > 0))?;
                let start = assembler.advance(start, row, rows.strides[index])?;
                let pointer = assembler.advance(start, lane, lanes.strides[index])?;
                let extent = match array.home {
                    Home::Read(port) if lanes.len.is_none() => {
                        Some(nest.rates.peeks[port] as usize * addressing.strides[0])
                    }
                    _ => None,
                };
                let is_in_step =
                    nest.levels.iter().all(|level| level.strides[index].is_multiple_of(strides[index]));
                places.push(Place { pointer, addressing, lane: strides[index], is_in_step, extent });
            }
            let variance = Variance::of(body, &strides, lanes.len.is_none());
            Lowering::new(assembler, body, variance, places, [firing, firings]).run()
        })
    })?;
    Ok(assembler)
}
