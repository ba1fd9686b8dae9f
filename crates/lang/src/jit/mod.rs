//! Compiles a body into one loop over firings and lanes, specialised to a slice's shapes. Cranelift does any body on any
//! processor, and [`wide`] takes over what it can.
//!
//! A vector holds one value for each of several lanes, and every lane performs the scalar sequence, so the
//! bits are the interpreter's. Where lanes take different paths, both run, under a mask.
#![allow(unsafe_code)] // Calls to generated code.

mod bounds;
mod compute;
mod convert;
mod emitter;
mod flow;
mod memory;
mod nest;
mod poll;
mod variance;
mod wide;

use std::ops::Range;
use std::sync::Mutex;

use bytes::Bytes;
use cranelift_codegen::ir::types::{I8, I64};
use cranelift_codegen::ir::{AbiParam, Signature};
use cranelift_codegen::settings::{self, Configurable};
use cranelift_frontend::{FunctionBuilder, FunctionBuilderContext};
use cranelift_jit::{JITBuilder, JITModule};
use cranelift_module::{FuncId, Module, default_libcall_names};

use crate::addressing::{Shapes, local_bytes};
use crate::ir::{Array, Body, Home, Step, any_step};
pub use bounds::Misfit;
use nest::Nest;
use poll::{POLL_INTERVAL, Poller, emit_trampoline, trampoline_signature, worst_work};
use variance::Variance;
pub use wide::KERNELS_VARIABLE;
use wide::{Wide, target_in_use};

/// Cranelift's vectors have 128 bits. Wider values take two.
pub const WIDTH: usize = 4;

/// The most lanes that any code has in a vector, and so the copies of each local array that it needs.
pub const MAX_WIDTH: usize = wide::MAX_LANES;

/// The lanes of a vector on this processor.
pub fn vector_width() -> usize {
    target_in_use().map_or(WIDTH, |target| target.lanes())
}

/// Whether all lanes use the same indices, and one vector of them is done soon enough to need no polling.
pub fn suits_vectors(body: &Body) -> bool {
    let strides =
        Vec::from_iter(body.arrays.iter().map(|array| usize::from(!matches!(array.home, Home::Constant(_)))));
    let varies = Variance::of(body, &strides, false).regs;
    let has_own_index = |step: &Step| matches!(step, Step::Load(it) | Step::Store(it) if it.index.iter().any(|reg| varies[reg.0]));
    !any_step(&body.steps, &has_own_index) && 1.0 + worst_work(body, &body.steps) < POLL_INTERVAL
}

/// Tokens for each firing of a body, by port.
#[derive(Clone, Debug)]
pub struct Rates {
    pub pops: Vec<u64>,
    pub peeks: Vec<u64>,
    pub pushes: Vec<u64>,
    /// The tokens of each write that a firing can reach. Those beyond its push hold earlier results.
    pub spans: Vec<u64>,
}

impl Rates {
    pub fn tokens_read(&self, port: usize, firings: u64) -> usize {
        (firings.saturating_sub(1) * self.pops[port] + self.peeks[port]) as usize
    }

    pub fn tokens_written(&self, port: usize, firings: u64) -> usize {
        (firings.saturating_sub(1) * self.pushes[port] + self.spans[port]) as usize
    }
}

/// All that compiled code may touch.
pub struct Memory<'a, 'w> {
    pub reads: &'a [&'a [u8]],
    pub writes: &'a mut [&'w mut [u8]],
    pub tables: &'a [Bytes],
    pub state: &'a mut [u8],
    pub locals: &'a mut [u8],
}

/// Takes the start of each array, the first firing and the number of firings. False means that it stopped early.
type Entry = unsafe extern "C" fn(*const *const u8, u64, u64, &mut Poller<'_>) -> bool;

/// Why compiled code stopped early. Either way the writes and the state hold rubbish.
pub enum Interruption {
    Fault,
    Abandoned,
}

/// How many firings the calls will be for.
#[derive(Clone, Copy)]
pub struct Calls {
    pub max_firings: u64,
    /// Whether each is for a multiple of [`Code::grain`], so that no code is needed for firings that are left over.
    pub are_whole: bool,
}

pub struct Code {
    wide: Option<Wide>,
    /// For all that `wide` leaves.
    narrow: Option<Narrow>,
    grain: u64,
    /// All that is kept of the body, whose steps take many times the room of their code.
    arrays: Vec<Array>,
    shapes: Shapes,
    rates: Rates,
}

/// Cranelift's code for a nest.
struct Narrow {
    entry: Entry,
    /// The address of the function through which it polls.
    trampoline: usize,
    _code: Executable,
}

/// Owns machine code. The lock is only there to let threads share it.
struct Executable(Mutex<Option<JITModule>>);

impl Narrow {
    fn compile(nest: &Nest<'_>) -> Narrow {
        let mut module = host_module();
        let call_conv = module.target_config().default_call_conv;
        let signature = Signature {
            params: vec![AbiParam::new(I64); 4],
            returns: vec![AbiParam::new(I8).uext()],
            call_conv,
        };
        let entry = define(&mut module, signature, |f| nest.emit(f));
        let trampoline = define(&mut module, trampoline_signature(), |f| emit_trampoline(f, call_conv));
        module.finalize_definitions().expect("memory for machine code");

        // SAFETY: the function was declared with this signature, in the host's calling convention.
        let entry = unsafe { std::mem::transmute::<*const u8, Entry>(module.get_finalized_function(entry)) };
        let trampoline = module.get_finalized_function(trampoline) as usize;
        Narrow { entry, trampoline, _code: Executable::new(module) }
    }
}

impl Code {
    pub fn compile(
        body: &Body,
        shapes: &Shapes,
        independent: &[String],
        rates: &Rates,
        calls: Calls,
    ) -> Result<Code, Misfit> {
        bounds::check(body, shapes, independent, rates)?;
        let nest = |width| Nest::new(body, shapes, independent, rates, calls.max_firings, width);
        let compiled = target_in_use().and_then(|target| {
            let widest = nest(target.lanes());
            Some((Wide::compile(&widest, target)?, widest, target.lanes()))
        });
        let (wide, rest, grain) = match compiled {
            None => (None, Some(nest(WIDTH)), 1),
            Some((wide, widest, width)) if widest.spans_firings() && calls.are_whole => {
                (Some(wide), None, width as u64)
            }
            Some((wide, widest, width)) => (Some(wide), widest.remainder(width), 1),
        };
        let narrow = rest.map(|nest| Narrow::compile(&nest));
        Ok(Code {
            wide,
            narrow,
            grain,
            arrays: body.arrays.clone(),
            shapes: shapes.clone(),
            rates: rates.clone(),
        })
    }

    /// Every call must be for a multiple of this many firings.
    pub fn grain(&self) -> u64 {
        self.grain
    }

    pub fn run(
        &self,
        mut firings: Range<u64>,
        mut memory: Memory<'_, '_>,
        abandoned: &dyn Fn() -> bool,
    ) -> Result<(), Interruption> {
        let (shapes, count) = (&self.shapes, firings.end - firings.start);
        assert!(count > 0 && count.is_multiple_of(self.grain), "{count} firings are not whole vectors");
        let state = memory.state[..shapes.state.as_ref().map_or(0, |shape| shape.bytes())].as_mut_ptr();
        // Taking each start from a slice of the length that the code will use proves that length.
        let starts = self.arrays.iter().map(|array| match &array.home {
            &Home::Read(port) => memory.reads[port]
                [..self.rates.tokens_read(port, count) * shapes.reads[port].bytes()]
                .as_ptr(),
            &Home::Write(port) => {
                let tokens = self.rates.tokens_written(port, count);
                memory.writes[port][..tokens * shapes.writes[port].bytes()].as_mut_ptr()
            }
            &Home::Table(port) => memory.tables[port][..shapes.tables[port].bytes()].as_ptr(),
            Home::State(_) => state,
            Home::Local => memory
                .locals
                .split_off_mut(..local_bytes(array, MAX_WIDTH))
                .expect("room for locals")
                .as_mut_ptr(),
            Home::Constant(contents) => contents.as_ptr(),
        });
        let mut starts: Vec<*const u8> = starts.collect();
        if let Some(wide) = &self.wide {
            // SAFETY: as below.
            unsafe { wide.run(&mut starts, &mut firings, abandoned)? };
        }
        let Some(narrow) = self.narrow.as_ref().filter(|_| !firings.is_empty()) else { return Ok(()) };
        let mut poller = Poller::new(narrow.trampoline, abandoned);
        // SAFETY: the code reaches only the elements of these arrays that their shapes and rates allow,
        // because each index in a body is proved or checked to be in range, and `bounds::check` has held
        // those ranges and the lanes against the shapes. It stores only to writes, state
        // and locals, which are borrowed mutably. It assumes no alignment, and `narrow` keeps it alive.
        match unsafe {
            (narrow.entry)(starts.as_ptr(), firings.start, firings.end - firings.start, &mut poller)
        } {
            true => Ok(()),
            false if poller.has_given_up() => Err(Interruption::Abandoned),
            false => Err(Interruption::Fault),
        }
    }
}

impl Executable {
    fn new(module: JITModule) -> Executable {
        Executable(Mutex::new(Some(module)))
    }
}

impl Drop for Executable {
    fn drop(&mut self) {
        if let Ok(Some(module)) = self.0.get_mut().map(Option::take) {
            // SAFETY: the code runs only while its owner is borrowed, and its entry goes with that owner.
            unsafe { module.free_memory() }
        }
    }
}

fn define(
    module: &mut JITModule,
    signature: Signature,
    emit: impl FnOnce(&mut FunctionBuilder<'_>),
) -> FuncId {
    let id = module.declare_anonymous_function(&signature).expect("a function without a name");
    let (mut context, mut scratch) = (module.make_context(), FunctionBuilderContext::new());
    context.func.signature = signature;
    let mut function = FunctionBuilder::new(&mut context.func, &mut scratch);
    emit(&mut function);
    function.seal_all_blocks();
    function.finalize(module.target_config());
    module.define_function(id, &mut context).expect("Cranelift compiles every checked body");
    id
}

fn host_module() -> JITModule {
    let mut flags = settings::builder();
    let verify = if cfg!(debug_assertions) { "true" } else { "false" };
    let chosen = [
        ("opt_level", "speed"),
        ("enable_verifier", verify),
        ("enable_probestack", "true"),
        ("probestack_strategy", "inline"),
    ];
    chosen.into_iter().for_each(|(name, value)| flags.set(name, value).expect("a Cranelift setting"));
    let host = cranelift_native::builder().expect("a processor that Cranelift supports");
    let isa = host.finish(settings::Flags::new(flags)).expect("settings that suit this processor");
    JITModule::new(JITBuilder::with_isa(isa, default_libcall_names()))
}
