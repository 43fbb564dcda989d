import com.google.gson.Gson;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Map;

/**
 * Waits for a round and rolls a die, through a relay on this machine.
 *
 * <pre>java -cp /usr/share/java/gson.jar Die.java http://127.0.0.1:8071</pre>
 */
final class Die {
  // A proxy could change the answers, so none is used.
  private static final HttpClient HTTP =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
  private static final Gson GSON = new Gson();

  static JsonObject call(String url, Map<String, Object> fields)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url))
            .POST(BodyPublishers.ofString(GSON.toJson(fields)))
            .build();
    HttpResponse<String> response = HTTP.send(request, BodyHandlers.ofString());
    JsonObject answer = GSON.fromJson(response.body(), JsonObject.class);
    if (response.statusCode() != 200) {
      throw new IOException(answer.get("detail").getAsString());
    }
    return answer;
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    long round = call(args[0] + "/next", Map.of()).get("round").getAsLong();
    System.out.println("round " + round); // tell the players before it comes
    JsonObject roll =
        call(args[0] + "/game/dice", Map.of("round", round, "label", "turn 1", "sides", 6));
    System.out.println("die " + roll.getAsJsonArray("result").get(0));
  }
}
