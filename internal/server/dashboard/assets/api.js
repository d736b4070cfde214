// Calls the node that served the page. A failure is one line of text.

export async function call(path, body) {
  const options = { signal: AbortSignal.timeout(8000) };
  if (body) {
    options.method = "POST";
    options.headers = { "Content-Type": "application/json" };
    options.body = JSON.stringify(body);
  }
  const response = await fetch(`api/${path}`, options).catch(() => {
    throw new Error("the node does not answer");
  });
  if (!response.ok) {
    throw new Error((await response.text()).trim());
  }
  return { answer: await response.json(), inDemo: response.headers.has("Shapeshift-Demo") };
}

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
