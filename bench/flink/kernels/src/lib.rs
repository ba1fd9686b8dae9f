//! The native methods of `job/Kernels.java`. A mistake here aborts the process, which fails the benchmark.

#![allow(unsafe_code)] // Java lends us raw memory.

mod chain;
mod step;

use std::sync::OnceLock;

use jni::JNIEnv;
use jni::objects::{JByteBuffer, JClass, JString};
use jni::sys::{jint, jlong};
use retune_buffer::Buffer;

use chain::Chain;

static CHAIN: OnceLock<Chain> = OnceLock::new();

fn chain() -> &'static Chain {
    CHAIN.get().expect("the class opens the scenario first")
}

fn memory(env: &JNIEnv, buffer: &JByteBuffer) -> &'static mut [u8] {
    let (start, len) = (env.get_direct_buffer_address(buffer), env.get_direct_buffer_capacity(buffer));
    // SAFETY: every buffer comes from `allocate` and is never freed, and one thread at a time uses it.
    unsafe { std::slice::from_raw_parts_mut(start.unwrap(), len.unwrap()) }
}

#[unsafe(no_mangle)]
extern "system" fn Java_Kernels_open(mut env: JNIEnv, _: JClass, scenario: JString, seed: jlong) {
    let scenario = String::from(env.get_string(&scenario).unwrap());
    CHAIN.get_or_init(|| Chain::new(scenario.as_ref(), seed as u64));
}

/// The same kind of memory that our nodes use, so that the kernels run as fast in it.
#[unsafe(no_mangle)]
extern "system" fn Java_Kernels_allocate<'a>(mut env: JNIEnv<'a>, _: JClass, len: jint) -> JByteBuffer<'a> {
    let buffer = Box::leak(Box::new(Buffer::new(len as usize)));
    // SAFETY: the buffer is leaked, so it outlives whatever Java does with it.
    unsafe { env.new_direct_byte_buffer(buffer.as_mut_ptr(), buffer.len()) }.unwrap()
}

#[unsafe(no_mangle)]
extern "system" fn Java_Kernels_generate(
    env: JNIEnv,
    _: JClass,
    source: jint,
    first: jlong,
    into: JByteBuffer,
    len: jint,
) {
    chain().generate(source as usize, first as u64, &mut memory(&env, &into)[..len as usize]);
}

#[unsafe(no_mangle)]
extern "system" fn Java_Kernels_whole(
    env: JNIEnv,
    _: JClass,
    unit: jlong,
    from: JByteBuffer,
    into: JByteBuffer,
) {
    chain().whole(unit as u64, memory(&env, &from), memory(&env, &into));
}

#[unsafe(no_mangle)]
extern "system" fn Java_Kernels_front(
    env: JNIEnv,
    _: JClass,
    source: jint,
    unit: jlong,
    from: JByteBuffer,
    into: JByteBuffer,
) {
    chain().front(source as usize, unit as u64, memory(&env, &from), memory(&env, &into));
}

#[unsafe(no_mangle)]
extern "system" fn Java_Kernels_back(
    env: JNIEnv,
    _: JClass,
    shard: jint,
    unit: jlong,
    from: JByteBuffer,
    into: JByteBuffer,
) {
    chain().back(shard as usize, unit as u64, memory(&env, &from), memory(&env, &into));
}
