/**
 * @param {ArrayBuffer} png
 * @returns {Promise<Manifest>}
 */
export async function readManifest(png) {
  const bytes = new DataView(png);
  for (let at = 8; at < png.byteLength; at += 12 + bytes.getUint32(at)) {
    if (new TextDecoder().decode(png.slice(at + 4, at + 8)) !== "maNF") continue;
    const compressed = new Blob([new Uint8Array(png, at + 8, bytes.getUint32(at))]);
    return new Response(compressed.stream().pipeThrough(new DecompressionStream("deflate"))).json();
  }
  throw new Error("the frame has no manifest");
}
